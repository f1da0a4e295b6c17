#include <functional>

#include "replay/protocol.h"

// RFC 4666. The keys are routing contexts, but for those of destinations.
namespace hitless::exec {
namespace {

constexpr size_t kM3uaHeaderSize = 8;
// A message's class and type (3.1.2), and the tags of parameters (3.2).
constexpr uint32_t kError = 0x0000, kNotify = 0x0001, kDestinationAvailable = 0x0202;
constexpr uint32_t kDestinationUnavailable = 0x0201, kDestinationAudit = 0x0203, kDestinationRestricted = 0x0206;
constexpr uint32_t kRoutingContext = 0x0006, kStatus = 0x000d, kAffectedPointCode = 0x0012, kNetworkAppearance = 0x0200;
constexpr uint32_t kRegistrationResult = 0x0208, kRegistrationStatus = 0x0212;
constexpr uint32_t kStateChange = 1, kAlternateAspActive = 0x00020002;  // of a status (3.8.2)

enum Topic : uint8_t { kSession, kTraffic, kRegistration };

struct Procedure {
  uint32_t request;
  uint32_t answer;
  Move::Effect effect;
  Topic topic;
};

constexpr Procedure kInactive = {0x0402, 0x0404, Move::Effect::kUnset, kTraffic};
constexpr Procedure kProcedures[] = {
    {0x0301, 0x0304, Move::Effect::kOpen, kSession},        // ASP Up
    {0x0302, 0x0305, Move::Effect::kClose, kSession},       // ASP Down
    {0x0401, 0x0403, Move::Effect::kSet, kTraffic},         // ASP Active
    kInactive,                                              // ASP Inactive
    {0x0901, 0x0902, Move::Effect::kSet, kRegistration},    // Registration
    {0x0903, 0x0904, Move::Effect::kUnset, kRegistration},  // Deregistration
};

void EachParameter(ByteView parameters, auto&& visit) {
  for (size_t at = 0, size = 0; at + 4 <= parameters.size(); at += (size + 3) & ~size_t{3}) {
    size = NumberAt(parameters, at + 2, 2);
    if (size < 4 || at + size > parameters.size()) return;
    visit(NumberAt(parameters, at, 2), parameters.subspan(at + 4, size - 4));
  }
}

struct Parameters {
  std::vector<uint32_t> contexts, point_codes;
  uint32_t status = 0, network = 0;
  bool registration_failed = false;

  explicit Parameters(ByteView all) {
    EachParameter(all, [&](uint32_t tag, ByteView value) {
      for (size_t at = 0; at + 4 <= value.size(); at += 4) {
        if (tag == kRoutingContext) contexts.push_back(NumberAt(value, at, 4));
        if (tag == kAffectedPointCode) point_codes.push_back(NumberAt(value, at, 4));
      }
      if (tag == kNetworkAppearance) network = NumberAt(value, 0, 4);
      if (tag == kStatus) status = NumberAt(value, 0, 4);
      if (tag == kRegistrationResult) AddResult(value);
    });
    registration_failed = registration_failed && contexts.empty();
  }

  // A hash of each point code in each context of this network. Empty if they are too many.
  std::vector<uint32_t> Destinations() const {
    constexpr size_t kMost = 1024;
    std::vector<uint32_t> keys;
    if (contexts.size() * point_codes.size() > kMost) return keys;
    for (const uint32_t context : contexts.empty() ? std::vector<uint32_t>{0} : contexts) {
      for (const uint32_t point_code : point_codes) {
        uint64_t hash = 0;
        for (const uint32_t part : {network, context, point_code}) hash = (hash + part + 1) * 0x9e3779b97f4a7c15;
        keys.push_back(static_cast<uint32_t>(hash >> 32));
      }
    }
    return keys;
  }

  void AddResult(ByteView result) {
    uint32_t outcome = 0, context = 0;
    EachParameter(result, [&](uint32_t tag, ByteView value) {
      if (tag == kRegistrationStatus) outcome = NumberAt(value, 0, 4);
      if (tag == kRoutingContext) context = NumberAt(value, 0, 4);
    });
    if (outcome == 0) contexts.push_back(context);
    registration_failed = registration_failed || outcome != 0;
  }
};

}  // namespace

Move ClassifyM3ua(ByteView message) {
  using enum Move::Kind;
  constexpr uint32_t kTransferClass = 1;
  if (message.size() < kM3uaHeaderSize || message[0] != 1 || message[2] == kTransferClass) return {};
  const uint32_t code = NumberAt(message, 2, 2);
  const Parameters parameters(message.subspan(kM3uaHeaderSize));
  const auto move = [&](Move::Kind kind, const Procedure& procedure) {
    return Move{kind, procedure.effect, procedure.request, procedure.topic, parameters.contexts};
  };
  if (code == kError) return {.kind = kRejection, .procedure = Move::kAnyProcedure, .keys = parameters.contexts};
  // 4.3.4.3: an ASP that has been overridden is inactive, just as if it had asked.
  if (code == kNotify && parameters.status == kAlternateAspActive) return move(kAcceptance, kInactive);
  if (code == kNotify && parameters.status >> 16 == kStateChange) {
    return {.kind = kAnnouncement, .procedure = code, .keys = parameters.contexts, .state = parameters.status};
  }
  if (code == kDestinationAvailable) {
    return {.kind = kAnnouncement, .procedure = code, .keys = parameters.Destinations(), .reassures = true};
  }
  if (code == kDestinationUnavailable || code == kDestinationRestricted || code == kDestinationAudit) {
    return {.kind = kDoubt, .procedure = code, .keys = parameters.Destinations()};
  }
  for (const Procedure& procedure : kProcedures) {
    if (code == procedure.request) return move(kRequest, procedure);
    if (code == procedure.answer) return move(parameters.registration_failed ? kRejection : kAcceptance, procedure);
  }
  return {};
}

// 3.3.1: the point codes and the user's message. The routing context differs from link to link.
uint64_t ContentOfM3ua(ByteView message) {
  constexpr uint32_t kProtocolData = 0x0210;
  uint64_t content = 0;
  EachParameter(message.subspan(std::min(message.size(), kM3uaHeaderSize)), [&](uint32_t tag, ByteView value) {
    const std::string_view bytes(reinterpret_cast<const char*>(value.data()), value.size());
    if (tag == kProtocolData) content = std::hash<std::string_view>{}(bytes);
  });
  return content;
}

}  // namespace hitless::exec
