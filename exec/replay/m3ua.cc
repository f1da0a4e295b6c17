#include <algorithm>

#include "base/checksum.h"
#include "replay/protocol.h"

// RFC 4666. The keys are routing contexts, but for those of destinations.
namespace hitless::exec {
namespace {

constexpr size_t kM3uaHeaderSize = 8;
// A message's class and type (3.1.2), and the tags of parameters (3.2).
constexpr uint32_t kError = 0x0000, kNotify = 0x0001, kDestinationAvailable = 0x0202;
constexpr uint32_t kDestinationUnavailable = 0x0201, kDestinationAudit = 0x0203, kDestinationRestricted = 0x0206;
constexpr uint32_t kRoutingContext = 0x0006, kStatus = 0x000d, kAffectedPointCode = 0x0012, kNetworkAppearance = 0x0200;
constexpr uint32_t kRegister = 0x0901, kRegistered = 0x0902;
constexpr uint32_t kRoutingKey = 0x0207, kRegistrationResult = 0x0208, kLocalKey = 0x020a, kRegistrationStatus = 0x0212;
constexpr uint32_t kDeregistrationResult = 0x0209, kDeregistrationStatus = 0x0213, kPointCode = 0x020b;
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
    {0x0301, 0x0304, Move::Effect::kOpen, kSession},              // ASP Up
    {0x0302, 0x0305, Move::Effect::kClose, kSession},             // ASP Down
    {0x0401, 0x0403, Move::Effect::kSet, kTraffic},               // ASP Active
    kInactive,                                                    // ASP Inactive
    {kRegister, kRegistered, Move::Effect::kSet, kRegistration},  // Registration
    {0x0903, 0x0904, Move::Effect::kUnset, kRegistration},        // Deregistration
};

void EachParameter(ByteView parameters, auto&& visit) {
  for (size_t at = 0, size = 0; at + 4 <= parameters.size(); at += (size + 3) & ~size_t{3}) {
    size = NumberAt(parameters, at + 2, 2);
    if (size < 4 || at + size > parameters.size()) return;
    visit(NumberAt(parameters, at, 2), parameters.subspan(at + 4, size - 4));
  }
}

// Zero if there is no such parameter.
uint32_t WordIn(ByteView parameters, uint32_t wanted) {
  uint32_t word = 0;
  EachParameter(parameters, [&](uint32_t tag, ByteView value) { word = tag == wanted ? NumberAt(value, 0, 4) : word; });
  return word;
}

// The values under that tag, if the message is of that class and type.
std::vector<ByteView> ValuesIn(ByteView message, uint32_t code, uint32_t wanted) {
  std::vector<ByteView> values;
  if (message.size() < kM3uaHeaderSize || NumberAt(message, 2, 2) != code) return values;
  EachParameter(message.subspan(kM3uaHeaderSize), [&](uint32_t tag, ByteView value) {
    if (tag == wanted) values.push_back(value);
  });
  return values;
}

Bytes InNetworkOrder(uint32_t word) {
  return {static_cast<uint8_t>(word >> 24), static_cast<uint8_t>(word >> 16), static_cast<uint8_t>(word >> 8),
          static_cast<uint8_t>(word)};
}

void AppendParameter(Bytes& parameters, uint32_t tag, ByteView value) {
  Append(parameters, InNetworkOrder(tag << 16 | (4 + value.size())));
  Append(parameters, value);
  parameters.resize((parameters.size() + 3) & ~size_t{3});
}

Bytes WithParameters(ByteView original, ByteView parameters) {
  Bytes message = InNetworkOrder(NumberAt(original, 0, 4));
  Append(message, InNetworkOrder(kM3uaHeaderSize + parameters.size()));
  Append(message, parameters);
  return message;
}

// 3.6.1: a key's context follows its identifier.
Bytes WithContext(ByteView key, uint32_t context) {
  Bytes named;
  EachParameter(key, [&](uint32_t tag, ByteView value) {
    if (tag != kRoutingContext) AppendParameter(named, tag, value);
    if (tag == kLocalKey) AppendParameter(named, kRoutingContext, InNetworkOrder(context));
  });
  return named;
}

// 4.4.1: a key that another ASP has registered already is answered with its context, which this ASP then uses too.
std::optional<Grant> GrantOf(ByteView result) {
  constexpr uint32_t kSuccess = 0, kAlreadyRegistered = 12;
  const uint32_t status = WordIn(result, kRegistrationStatus);
  const Grant grant{WordIn(result, kLocalKey), WordIn(result, kRoutingContext)};
  if (status == kSuccess || (status == kAlreadyRegistered && grant.context != 0)) return grant;
  return std::nullopt;
}

struct Parameters {
  std::vector<uint32_t> contexts, point_codes;
  uint32_t status = 0, network = 0;
  bool has_refusal = false;  // of some routing key

  explicit Parameters(ByteView all) {
    EachParameter(all, [&](uint32_t tag, ByteView value) {
      for (size_t at = 0; at + 4 <= value.size(); at += 4) {
        if (tag == kRoutingContext) contexts.push_back(NumberAt(value, at, 4));
        if (tag == kAffectedPointCode) point_codes.push_back(NumberAt(value, at, 4));
      }
      if (tag == kNetworkAppearance) network = NumberAt(value, 0, 4);
      if (tag == kStatus) status = NumberAt(value, 0, 4);
      if (tag == kRegistrationResult) AddResult(value, GrantOf(value).has_value());
      if (tag == kDeregistrationResult) AddResult(value, WordIn(value, kDeregistrationStatus) == 0);
    });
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

  void AddResult(ByteView result, bool is_success) {
    if (is_success) contexts.push_back(WordIn(result, kRoutingContext));
    has_refusal |= !is_success;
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
    return Move{.kind = kind,
                .effect = procedure.effect,
                .procedure = procedure.request,
                .topic = procedure.topic,
                .keys = parameters.contexts,
                .refuses_others = parameters.has_refusal};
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
  const bool is_refused = parameters.has_refusal && parameters.contexts.empty();
  for (const Procedure& procedure : kProcedures) {
    if (code == procedure.request) return move(kRequest, procedure);
    if (code == procedure.answer) return move(is_refused ? kRejection : kAcceptance, procedure);
  }
  return {};
}

// A routing context is the other side's to give, or else is among the step's keys. The identifier of a lone routing key
// is made to fit.
uint64_t GistOf(Protocol protocol, ByteView request) {
  constexpr uint32_t kInfoString = 0x0004;
  if (protocol != Protocol::kM3ua || request.size() < kM3uaHeaderSize) return 0;
  const bool has_lone_key = RoutingKeysIn(request).size() == 1;
  Bytes gist;
  EachParameter(request.subspan(kM3uaHeaderSize), [&](uint32_t tag, ByteView value) {
    if (tag == kInfoString || tag == kRoutingContext) return;
    if (tag != kRoutingKey) return AppendParameter(gist, tag, value);
    EachParameter(value, [&](uint32_t inner_tag, ByteView inner) {
      if (inner_tag != kRoutingContext && (inner_tag != kLocalKey || !has_lone_key))
        AppendParameter(gist, inner_tag, inner);
    });
  });
  return uint64_t{gist.size() + 1} << 32 | Crc32c(gist);
}

void ReaddressM3ua(ByteView request, Bytes& answer) {
  const std::vector<uint32_t> asked = RoutingKeysIn(request);
  const std::vector<ByteView> results = ValuesIn(answer, kRegistered, kRegistrationResult);
  if (asked.size() != 1 || results.size() != 1) return;
  EachParameter(results.front(), [&](uint32_t tag, ByteView value) {
    if (tag == kLocalKey && value.size() == 4)
      std::ranges::copy(InNetworkOrder(asked.front()), answer.begin() + (value.data() - answer.data()));
  });
}

// 3.3.1: the point codes and the user's message. The routing context differs from link to link.
ByteView ProtocolDataOf(ByteView message) {
  constexpr uint32_t kPayloadData = 0x0101, kProtocolData = 0x0210;
  const std::vector<ByteView> values = ValuesIn(message, kPayloadData, kProtocolData);
  return values.empty() ? ByteView() : values.front();
}

std::vector<Grant> GrantsIn(ByteView response) {
  std::vector<Grant> grants;
  for (const ByteView result : ValuesIn(response, kRegistered, kRegistrationResult)) {
    if (const std::optional<Grant> grant = GrantOf(result)) grants.push_back(*grant);
  }
  return grants;
}

std::vector<uint32_t> RoutingKeysIn(ByteView request) {
  std::vector<uint32_t> identifiers;
  for (const ByteView key : ValuesIn(request, kRegister, kRoutingKey)) identifiers.push_back(WordIn(key, kLocalKey));
  return identifiers;
}

uint32_t PointCodeOf(uint32_t key, ByteView request) {
  for (const ByteView each : ValuesIn(request, kRegister, kRoutingKey)) {
    if (WordIn(each, kLocalKey) == key) return WordIn(each, kPointCode);
  }
  return 0;
}

Bytes RequestFor(std::span<const Grant> grants, ByteView request) {
  Bytes keys;
  for (const ByteView key : ValuesIn(request, kRegister, kRoutingKey)) {
    const auto grant = std::ranges::find(grants, WordIn(key, kLocalKey), &Grant::key);
    grant == grants.end() ? AppendParameter(keys, kRoutingKey, key)
                          : AppendParameter(keys, kRoutingKey, WithContext(key, grant->context));
  }
  return WithParameters(request, keys);
}

Bytes RequestWithout(std::span<const uint32_t> contexts, std::span<const uint32_t> keys, ByteView request) {
  Bytes parameters;
  EachParameter(request.subspan(kM3uaHeaderSize), [&](uint32_t tag, ByteView value) {
    if (tag == kRoutingKey && std::ranges::count(keys, WordIn(value, kLocalKey)) != 0) return;
    if (tag != kRoutingContext) return AppendParameter(parameters, tag, value);
    Bytes others;
    for (size_t at = 0; at + 4 <= value.size(); at += 4) {
      if (std::ranges::count(contexts, NumberAt(value, at, 4)) == 0) Append(others, value.subspan(at, 4));
    }
    AppendParameter(parameters, tag, others);
  });
  return WithParameters(request, parameters);
}

}  // namespace hitless::exec
