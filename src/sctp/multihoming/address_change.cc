#include "sctp/multihoming/address_change.h"

#include "sctp/types/addresses.h"
#include "wire/init.h"

namespace hitless::sctp {
namespace {

using wire::CauseCode;
using wire::ParameterType;

// Once responses take this much, the remaining requests are left unanswered, which after an error means refused.
constexpr size_t kMaxResponses = 256;
constexpr size_t kMaxEchoedRequest = 64;

// The peer's addresses as one ASCONF edits them. Each edit returns why it was refused, if it was.
class AddressEdit {
 public:
  AddressEdit(const Context& context, const Tcb& tcb, const Route& from)
      : context_(context), tcb_(tcb), from_(from), addresses_(tcb.addresses) {}

  std::optional<CauseCode> Apply(ParameterType request, const IpAddress& address) {
    // The wildcard stands for the packet's source, except that to delete it means to delete all others.
    const bool wildcard = IsWildcard(address);
    if (request == ParameterType::kDeleteAddress) return wildcard ? DeleteAllButSource() : Delete(address);
    const IpAddress& meant = wildcard ? from_.remote : address;
    return request == ParameterType::kAddAddress ? Add(meant) : SetPrimary(meant);
  }

  const PeerAddresses& addresses() const { return addresses_; }

 private:
  std::optional<CauseCode> Add(const IpAddress& address) {
    if (addresses_.IndexOf(address)) return std::nullopt;
    if (addresses_.list.size() == kMaxPeerAddresses) return CauseCode::kResourceShortage;
    const Tcb* const owner = context_.store.table().FindByEndpoint(PeerEndpoint::Of(tcb_.identity, address));
    if ((owner && owner != &tcb_) || !IsInScope(context_.config, address, from_.remote)) {
      return CauseCode::kRequestRefused;
    }
    addresses_.list.push_back({.ip = address, .udp_port = from_.remote_udp_port});
    return std::nullopt;
  }

  std::optional<CauseCode> Delete(const IpAddress& address) {
    const auto index = addresses_.IndexOf(address);
    if (!index) return std::nullopt;
    if (addresses_.list.size() == 1) return CauseCode::kDeleteLastAddress;
    if (address == from_.remote) return CauseCode::kDeleteSourceAddress;
    const IpAddress primary = addresses_.list[addresses_.primary].ip;
    addresses_.list.erase(addresses_.list.begin() + *index);
    addresses_.primary = static_cast<uint8_t>(addresses_.IndexOf(primary).value_or(0));
    return std::nullopt;
  }

  std::optional<CauseCode> DeleteAllButSource() {
    const auto source = addresses_.IndexOf(from_.remote);
    if (!source) return CauseCode::kDeleteLastAddress;
    addresses_ = {.list = {addresses_.list[*source]}};
    return std::nullopt;
  }

  std::optional<CauseCode> SetPrimary(const IpAddress& address) {
    const auto index = addresses_.IndexOf(address);
    if (!index) return CauseCode::kUnresolvableAddress;
    addresses_.primary = static_cast<uint8_t>(*index);
    return std::nullopt;
  }

  const Context& context_;
  const Tcb& tcb_;
  const Route& from_;
  PeerAddresses addresses_;
};

bool IsRequest(ParameterType type) {
  return type == ParameterType::kAddAddress || type == ParameterType::kDeleteAddress ||
         type == ParameterType::kSetPrimary;
}

std::optional<CauseCode> CarryOut(const wire::Parameter& parameter, AddressEdit& edit) {
  if (!IsRequest(parameter.type())) return CauseCode::kUnrecognizedParameters;
  const auto request = wire::AsconfParameter::Parse(parameter);
  const auto body = request ? wire::Parameters::Parse(request->body) : std::nullopt;
  const auto address = body && !body->empty() ? wire::ParseAddress(body->front()) : std::nullopt;
  return address ? edit.Apply(parameter.type(), *address) : CauseCode::kUnresolvableAddress;
}

// Success goes without saying until something has failed (RFC 5061, 5.1 A7 and A8).
Bytes CarryOutAll(const wire::Parameters& requests, AddressEdit& edit) {
  Bytes responses;
  wire::Writer writer(responses);
  for (const wire::Parameter parameter : requests) {
    const wire::IfUnrecognized action =
        IsRequest(parameter.type()) ? wire::IfUnrecognized{true, true} : wire::ActionFor(parameter.type());
    const std::optional<CauseCode> refusal = CarryOut(parameter, edit);
    if (action.report && (refusal || !responses.empty())) {
      writer.NestParameter(refusal ? ParameterType::kErrorIndication : ParameterType::kSuccessIndication, [&] {
        writer.Put32(wire::AsconfParameter::Parse(parameter).value_or(wire::AsconfParameter{}).correlation);
        const ByteView echoed = parameter.whole.size() <= kMaxEchoedRequest ? parameter.whole : ByteView();
        if (refusal) writer.PutCause(*refusal, echoed);
      });
    }
    // RFC 5061, 5.3 F11: after a shortage, nothing further is done.
    if (!action.carry_on || refusal == CauseCode::kResourceShortage || responses.size() >= kMaxResponses) break;
  }
  return responses;
}

}  // namespace

bool AnswerAsconf(Context& context, const Tcb& tcb, const wire::Asconf& asconf, const Route& from, bool behind_another,
                  Bundler& bundler) {
  if (asconf.parameters.empty() || !wire::ParseAddress(asconf.parameters.front())) return false;
  bool changed = false;
  if (asconf.serial == tcb.peer_asconf.serial.next()) {
    AddressEdit edit(context, tcb, from);
    context.recorder.Record(
        AsconfAnswered{tcb.id, {asconf.serial, CarryOutAll(asconf.parameters.without_front(), edit)}, behind_another});
    changed = edit.addresses() != tcb.addresses;
    if (changed) context.recorder.Record(AddressesChanged{tcb.id, edit.addresses()});
    context.work += changed ? work::kAsconf + work::kRenumbering : work::kAsconf;
  }
  const std::span<const PeerAsconf> earlier = context.store.EarlierAsconfsOf(tcb.id);
  const auto found = std::ranges::find(earlier, asconf.serial, &PeerAsconf::serial);
  const PeerAsconf& answered = found == earlier.end() ? tcb.peer_asconf : *found;
  if (answered.serial != asconf.serial) return false;

  const Bytes& responses = answered.responses;
  wire::Writer& writer =
      bundler.Add(from, wire::ChunkType::kAsconfAck, wire::kTlvHeaderSize + sizeof asconf.serial + responses.size());
  writer.NestChunk(wire::ChunkType::kAsconfAck, 0, [&] {
    writer.Put32(asconf.serial.value);
    writer.Put(responses);
  });
  return changed;
}

}  // namespace hitless::sctp
