#include "preload/libc.h"

#include <pthread.h>

namespace hitless::exec {

// A cancellation unwinds from within `syscall`, which is declared not to throw. So this frame has nothing to destroy,
// and is never merged with one that has.
[[gnu::noinline]] long CallUnfenced(long number, int descriptor, const void* second, size_t third, int fourth,
                                    const void* fifth, size_t sixth) {
  int type = 0;
  pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &type);  // NOLINT(cert-pos47-c): for this one call, as in libc
  const long result = syscall(number, OwnCall(descriptor), second, third, fourth, fifth, sixth);
  pthread_setcanceltype(type, &type);
  return result;
}

}  // namespace hitless::exec
