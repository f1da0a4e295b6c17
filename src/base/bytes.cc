#include "base/bytes.h"

#include <isa-l/crc.h>

namespace hitless {

uint32_t Crc32c(ByteView bytes, uint32_t so_far) {
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~so_far);
}

}  // namespace hitless
