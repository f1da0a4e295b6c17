#include "wire/asconf.h"

namespace hitless::wire {

std::optional<Auth> Auth::Parse(const Chunk& chunk) {
  if (chunk.whole.size() < kHeaderSize) return std::nullopt;
  return Auth{Load16(chunk.value(), 0), Load16(chunk.value(), 2), chunk.whole.subspan(kHeaderSize)};
}

std::optional<Asconf> Asconf::Parse(const Chunk& chunk) {
  if (chunk.value().size() < sizeof(uint32_t)) return std::nullopt;
  const auto parameters = Parameters::Parse(chunk.value().subspan(sizeof(uint32_t)));
  if (!parameters) return std::nullopt;
  return Asconf{{Load32(chunk.value(), 0)}, *parameters};
}

std::optional<AsconfParameter> AsconfParameter::Parse(const Parameter& parameter) {
  if (parameter.value().size() < sizeof(uint32_t)) return std::nullopt;
  return AsconfParameter{Load32(parameter.value(), 0), parameter.value().subspan(sizeof(uint32_t))};
}

}  // namespace hitless::wire
