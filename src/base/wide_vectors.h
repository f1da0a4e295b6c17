#pragma once

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace hitless {

// Wraps a call of libxxhash or ISA-L, and returns its result. Both leave the upper halves of the vector registers in
// use. An Intel core then saves and restores those around the next SSE instruction, which takes 250 ns: several times
// as long as the call. See journal/sctp-work-per-message.md.
template <typename Result>
Result AfterWideVectors(Result result) {
#ifdef __x86_64__
  struct Avx {
    [[gnu::target("avx")]] static void ClearUpperHalves() { _mm256_zeroupper(); }
  };
  if (__builtin_cpu_supports("avx")) Avx::ClearUpperHalves();
#endif
  return result;
}

}  // namespace hitless
