// The calls of libc after which the sidecar's private address is out of reach.
#include "preload/handles.h"

namespace {

using namespace hitless::exec;

void BeforeBecoming(uid_t user) {
  if (user != static_cast<uid_t>(-1) && user != geteuid()) KeepLine();
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int chroot(const char* path) noexcept {
  KeepLine();
  return HITLESS_NEXT(chroot)(path);
}
int setuid(uid_t user) noexcept {
  BeforeBecoming(user);
  return HITLESS_NEXT(setuid)(user);
}
int seteuid(uid_t effective) noexcept {
  BeforeBecoming(effective);
  return HITLESS_NEXT(seteuid)(effective);
}
int setreuid(uid_t real, uid_t effective) noexcept {
  BeforeBecoming(effective);
  return HITLESS_NEXT(setreuid)(real, effective);
}
int setresuid(uid_t real, uid_t effective, uid_t saved) noexcept {
  BeforeBecoming(effective);
  return HITLESS_NEXT(setresuid)(real, effective, saved);
}

}  // extern "C"
#pragma GCC visibility pop
