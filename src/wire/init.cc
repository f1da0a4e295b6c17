#include "wire/init.h"

namespace hitless::wire {

std::optional<Init> Init::Parse(const Chunk& chunk) {
  if (chunk.whole.size() < kHeaderSize) return std::nullopt;
  const auto parameters = Parameters::Parse(chunk.whole.subspan(kHeaderSize));
  if (!parameters) return std::nullopt;
  const ByteView value = chunk.value();
  return Init{.initiate_tag = {Load32(value, 0)},
              .window = Load32(value, 4),
              .outbound_streams = Load16(value, 8),
              .inbound_streams = Load16(value, 10),
              .initial_tsn = {Load32(value, 12)},
              .parameters = *parameters};
}

void Init::WriteFixedFields(Writer& writer) const {
  writer.Put32(initiate_tag.value);
  writer.Put32(window);
  writer.Put16(outbound_streams);
  writer.Put16(inbound_streams);
  writer.Put32(initial_tsn.value);
}

std::optional<IpAddress> ParseAddress(const Parameter& parameter) {
  const size_t size = parameter.value().size();
  const bool fits = (parameter.type() == ParameterType::kIpv4Address && size == 4) ||
                    (parameter.type() == ParameterType::kIpv6Address && size == 16);
  return fits ? IpAddress::FromBytes(parameter.value()) : std::nullopt;
}

void WriteAddress(Writer& writer, const IpAddress& address) {
  const auto type = address.family() == Family::kIpv4 ? ParameterType::kIpv4Address : ParameterType::kIpv6Address;
  writer.PutParameter(type, address.bytes());
}

}  // namespace hitless::wire
