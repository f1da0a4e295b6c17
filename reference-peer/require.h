#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <string>

namespace hitless::peer {

// An instrument that cannot do as it was told must not go on. usrsctp's threads never end, hence _exit.
[[noreturn]] inline void Fail(const std::string& reason) {
  std::fprintf(stderr, "hitless-peer: %s\n", reason.c_str());
  _exit(2);
}

// Passes on the result of a call that reports failure with a negative number and errno.
template <typename Result>
Result Require(Result result, const std::string& what) {
  if (result < 0) Fail(what + ": " + std::strerror(errno));
  return result;
}

}  // namespace hitless::peer
