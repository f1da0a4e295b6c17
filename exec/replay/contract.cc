#include "replay/contract.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "base/codec.h"
#include "replay/sip.h"

namespace hitless::exec {
namespace {

enum class Profile : char { kNone, kDiameter, kM3ua, kSip, kRange, kCall };

struct ProfileKey {
  Profile profile = Profile::kNone;
  std::string bytes;
};

std::string TextOfKey(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

// The profile and the link have a fixed size, so keys that differ in any part differ as a whole.
ProfileKey KeyOn(Profile profile, uint64_t link, std::string_view rest) {
  std::string bytes(sizeof profile + sizeof link, '\0');
  EncodeAt(reinterpret_cast<uint8_t*>(bytes.data()), profile, link);
  return {profile, bytes.append(rest)};
}

// RFC 3261, 8.2.6.2: a response has the Call-ID, the CSeq and the Vias of its request. The forks of a request differ
// only in the top Via's branch (17.2.3).
ProfileKey SipKeyOf(client::Association link, const SipMessage& sip, absl::string_view cseq) {
  const std::string call(sip.Field("call-id", "i"));
  std::string sequence = absl::StrReplaceAll(cseq, {{"\t", " "}});
  absl::RemoveExtraAsciiWhitespace(&sequence);
  if (call.empty() || sequence.empty()) return {};
  return KeyOn(Profile::kSip, link, call + '\n' + sequence + '\n' + sip.Branch());
}

ProfileKey SipKeyOf(client::Association link, ByteView message, bool is_read) {
  const SipMessage sip(message);
  return (is_read ? sip.needs_response() : sip.is_final_response()) ? SipKeyOf(link, sip, sip.Field("cseq"))
                                                                    : ProfileKey{};
}

ProfileKey ProfileKeyOf(const Contract& contract, Protocol protocol, client::Association link, ByteView message,
                        bool is_read) {
  if (const Errand errand = ErrandOf(protocol, message); errand != Errand::kOpaque) {
    const bool has_one = errand == (is_read ? Errand::kRequest : Errand::kAnswer);
    return has_one ? KeyOn(Profile::kDiameter, link, std::to_string(HopByHopOf(message))) : ProfileKey{};
  }
  if (!IsOpaqueTraffic(protocol, message)) return {};
  if (const std::optional<Contract::Range> range = contract.answer_key) {
    if (message.size() <= range->offset) return {};
    const ByteView rest = message.subspan(range->offset);
    return KeyOn(Profile::kRange, link, TextOfKey(rest.first(std::min(rest.size(), range->length))));
  }
  // A relay passes it on by any link.
  if (const ByteView data = protocol == Protocol::kM3ua ? ProtocolDataOf(message) : ByteView(); !data.empty()) {
    return KeyOn(Profile::kM3ua, 0, TextOfKey(data));
  }
  return SipKeyOf(link, message, is_read);
}

}  // namespace

Contract::Terms Contract::TermsOfRead(Protocol protocol, client::Association link, ByteView message, uint64_t serial,
                                      bool is_transcribed) const {
  if (finished_by == FinishedBy::kRest) return {.at_rest = AtRest::kFinished};
  const bool is_upkeep = is_transcribed || IsHeartbeat(protocol, message);
  if (finished_by == FinishedBy::kCall)
    return is_upkeep ? Terms::Exempt() : Terms{KeyOfCall(serial), AtRest::kStaysOpen};
  auto [profile, key] = ProfileKeyOf(*this, protocol, link, message, /*is_read=*/true);
  if (is_upkeep) return key.empty() && is_declared() ? Terms::Exempt() : Terms{std::move(key), AtRest::kFinished};
  // Only a relay passes M3UA's data on, and nothing says that this program is one.
  if (profile == Profile::kNone || (profile == Profile::kM3ua && !is_declared())) return {std::move(key)};
  // RFC 4666, 3.3.1: the protocol data begins with the point codes, the user part and the link selection.
  constexpr size_t kKeyThroughLabel = sizeof profile + sizeof link + 12;
  if (profile == Profile::kM3ua)
    return {std::move(key), AtRest::kStaysOpen, /*may_repeat=*/true, /*is_exempt=*/false, kKeyThroughLabel};
  // RFC 6733, 5.5.4 lets any Diameter request be repeated, with the T flag.
  return {std::move(key), AtRest::kStaysOpen, is_declared() || profile == Profile::kDiameter};
}

std::string Contract::KeyOfWrite(Protocol protocol, client::Association link, ByteView message) const {
  if (finished_by == FinishedBy::kRest || finished_by == FinishedBy::kCall) return {};
  return ProfileKeyOf(*this, protocol, link, message, /*is_read=*/false).bytes;
}

// RFC 3261, 9.1: a CANCEL has the Call-ID, the sequence number and the top Via of its INVITE.
std::string Contract::KeyCancelledBy(client::Association link, ByteView message) {
  const SipMessage sip(message);
  if (!sip.is_request() || !absl::StartsWith(sip.start_line(), "CANCEL ")) return {};
  return SipKeyOf(link, sip, absl::StrReplaceAll(sip.Field("cseq"), {{"CANCEL", "INVITE"}})).bytes;
}

std::string Contract::KeyOfCall(uint64_t serial) { return KeyOn(Profile::kCall, serial, {}).bytes; }

}  // namespace hitless::exec
