#include "base/bytes.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include "base/wide_vectors.h"

namespace hitless {

uint8_t* Extend(Bytes& bytes, size_t more) {
  bytes.resize(bytes.size() + more);
  return bytes.data() + bytes.size() - more;
}

uint32_t Crc32c(ByteView bytes, uint32_t so_far) {
  return ~AfterWideVectors(crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~so_far));
}

uint64_t Crc64(ByteView bytes, uint64_t so_far) {
  return AfterWideVectors(crc64_ecma_refl(so_far, bytes.data(), bytes.size()));
}

}  // namespace hitless
