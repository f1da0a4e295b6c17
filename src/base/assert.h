#pragma once

namespace hitless {

[[noreturn]] void AssertionFailed(const char* condition, const char* file, int line);

}  // namespace hitless

// Stays on in release builds: the pair survives a crash, but not corruption.
#define HITLESS_ASSERT(...) \
  (__builtin_expect(!!(__VA_ARGS__), 1) ? void() : ::hitless::AssertionFailed(#__VA_ARGS__, __FILE__, __LINE__))

// An assertion with a name. In src/ it is a rule of the models in tests/model, which know it by the same name.
#define HITLESS_RULE(name, ...) \
  (__builtin_expect(!!(__VA_ARGS__), 1) ? void() : ::hitless::AssertionFailed(#name, __FILE__, __LINE__))
