#include <dlfcn.h>
#include <sys/socket.h>

extern "C" ssize_t __wrap_recvmsg(int socket, msghdr* message, int flags) {
  static const auto next = reinterpret_cast<decltype(&recvmsg)>(dlsym(RTLD_NEXT, "recvmsg"));
  return next(socket, message, flags);
}
