#pragma once

#include "host/kernel/config.h"

// The names and numbers by which a node finds its own things in the kernel, among other pairs' and after a restart.
namespace hitless::host::kernel {

using Mac = std::array<uint8_t, 6>;

inline std::string TableName(const Config& config) {
  return "hitless-" + config.pair + (config.side == Side::kA ? "-a" : "-b");
}

inline uint32_t FilterHandle(std::string_view table_name) { return Crc32c(AsBytes(table_name)) | 1; }
inline uint32_t FilterHandle(const Config& config) { return FilterHandle(TableName(config)); }

// Its low bits are the fence's generation. Pairs need not differ here, as their addresses do.
inline uint32_t BaseMark(const Config& config) { return 0x48540000 | Index(config.side) << 8; }

// Multicast, and locally administered: it maps to no IP group, so snooping switches flood it.
inline Mac ShadowMac(const Config& config) {
  const uint32_t hash = Crc32c(config.service[0].front().address.octets, Crc32c(AsBytes(config.pair)));
  return {0x03, 0x48, uint8_t(hash >> 24), uint8_t(hash >> 16), uint8_t(hash >> 8), uint8_t(hash)};
}

inline bool IsShadowMac(const Mac& mac) { return mac[0] == 0x03 && mac[1] == 0x48; }

}  // namespace hitless::host::kernel
