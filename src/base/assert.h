#pragma once

#include <stdexcept>
#include <utility>

namespace hitless {

[[noreturn]] void AssertionFailed(const char* condition, const char* file, int line);

struct BrokenInvariant : std::logic_error {
  using std::logic_error::logic_error;
};

// While the innermost one on a thread says so, a failed assertion throws BrokenInvariant and does not end the process.
// It is for code that changes only what can be thrown away.
class AssertionsThrow {
 public:
  explicit AssertionsThrow(bool throws) : before_(std::exchange(now_, throws)) {}
  AssertionsThrow(const AssertionsThrow&) = delete;
  ~AssertionsThrow() { now_ = before_; }

  static bool now() { return now_; }

 private:
  static inline thread_local bool now_ = false;
  bool before_;
};

}  // namespace hitless

// Stays on in release builds: the pair survives a crash, but not corruption.
#define HITLESS_ASSERT(...) \
  (__builtin_expect(!!(__VA_ARGS__), 1) ? void() : ::hitless::AssertionFailed(#__VA_ARGS__, __FILE__, __LINE__))

// An assertion with a name. In src/ it is a rule of the models in tests/model, which know it by the same name.
#define HITLESS_RULE(name, ...) \
  (__builtin_expect(!!(__VA_ARGS__), 1) ? void() : ::hitless::AssertionFailed(#name, __FILE__, __LINE__))
