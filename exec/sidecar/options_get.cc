#include "sidecar/option_table.h"

namespace hitless::exec {
namespace {

// The caller's buffer must have room for `least` bytes.
template <typename T>
int Give(OptionCall& call, const T& value, size_t least = sizeof(T)) {
  if (call.value.size() < least) return EINVAL;
  call.value.resize(std::min(call.value.size(), sizeof value));
  std::memcpy(call.value.data(), &value, call.value.size());
  return 0;
}

int GiveNumber(OptionCall& call, int number) { return Give(call, number, call.level == SOL_SCTP ? sizeof number : 0); }

// For an option whose structure begins with an association's id, or has it at `id_at`. `fill` may return an errno.
template <typename T>
int GiveAbout(OptionCall& call, auto&& fill, size_t id_at = 0, size_t least = sizeof(T)) {
  std::optional<T> value = ValueOf<T>(call, least);
  if (!value) return EINVAL;
  sctp_assoc_t id = 0;
  std::memcpy(&id, &call.value[id_at], sizeof id);
  const Subject subject = SubjectOf(call.socket, id);
  const int error = subject.valid ? fill(*value, subject.association) : EINVAL;
  return error != 0 ? error : Give(call, *value, least);
}

template <typename T>
T InForce(const OptionCall& call, const Association* association, T client::Tuning::*field) {
  const T chosen = (association ? association->tuning : call.socket.options.tuning).*field;
  return chosen != 0 ? chosen : kUsualTuning.*field;
}

void Store(const SocketAddress& address, void* storage) {
  std::memset(storage, 0, sizeof(sockaddr_storage));
  std::memcpy(storage, &address, address.size());
}

uint32_t Milliseconds(std::chrono::microseconds time) {
  return std::chrono::round<std::chrono::milliseconds>(time).count();
}

// The call must not fail for want of a gateway, since a program would give the association up.
void Refresh(const OptionCall& call, Association& association) {
  if (Inspect(call.gateway, association) || !association.is_up()) return;
  call.complaints.Add("No gateway has answered in time, so SCTP_STATUS has given earlier figures, or nominal ones.");
}

sctp_paddrinfo PathInfo(const OptionCall& call, const Association& association, const IpAddress& peer) {
  sctp_paddrinfo info{.spinfo_assoc_id = association.id,
                      .spinfo_state = association.unreachable.contains(peer) ? SCTP_INACTIVE : SCTP_ACTIVE,
                      .spinfo_cwnd = 3 * kUsualMtu,
                      .spinfo_rto = InForce(call, &association, &client::Tuning::rto_initial_ms),
                      .spinfo_mtu = kUsualMtu};
  if (const client::PathFigures* const path = association.PathTo(peer)) {
    info.spinfo_state = !path->up ? SCTP_INACTIVE : path->confirmed ? SCTP_ACTIVE : SCTP_UNCONFIRMED;
    info.spinfo_cwnd = path->congestion_window;
    info.spinfo_srtt = Milliseconds(path->round_trip);
    info.spinfo_rto = Milliseconds(path->rto);
    info.spinfo_mtu = path->mtu;
  }
  Store(call.socket.Name(peer, association.up.peer_port), static_cast<void*>(&info.spinfo_address));
  return info;
}

const IpAddress& PrimaryOf(const Association& association) {
  const auto found = std::ranges::find_if(association.peers, [&](const IpAddress& ip) {
    return association.PathTo(ip) && association.PathTo(ip)->primary;
  });
  return found != association.peers.end() ? *found : association.peers.front();
}

int GetStatus(OptionCall& call) {
  return GiveAbout<sctp_status>(call, [&](sctp_status& status, Association* association) {
    if (!association) return EINVAL;
    Refresh(call, *association);
    const client::Figures figures = association->figures.value_or(client::Figures{.peer_window = kSocketBuffer});
    const bool connecting = association->state == Association::State::kConnecting;
    status = {
        .sstat_assoc_id = association->id,
        .sstat_state = connecting                    ? SCTP_COOKIE_WAIT
                       : association->shut_down_here ? SCTP_SHUTDOWN_PENDING
                                                     : SCTP_ESTABLISHED,
        .sstat_rwnd = figures.peer_window,
        .sstat_unackdata = static_cast<uint16_t>(std::min<uint32_t>(figures.unacknowledged_chunks, UINT16_MAX)),
        .sstat_instrms = association->up.inbound_streams,
        .sstat_outstrms = association->up.outbound_streams,
        .sstat_fragmentation_point = figures.fragment_size != 0 ? figures.fragment_size : uint32_t{kFragmentationPoint},
        .sstat_primary = PathInfo(call, *association, PrimaryOf(*association))};
    return 0;
  });
}

int GetPathInfo(OptionCall& call) {
  const auto asked = ValueOf<sctp_paddrinfo>(call);
  if (!asked) return EINVAL;
  SocketAddress address{};
  std::memcpy(&address, &call.value[offsetof(sctp_paddrinfo, spinfo_address)], sizeof address);
  const Endpoint peer = Endpoint::Of(address);
  const auto rank = [&](const Association& each) {
    return std::pair(each.id == asked->spinfo_assoc_id, each.HasPeer(peer));
  };
  Association* found = nullptr;
  for (const auto& [id, each] : call.socket.associations) {
    if (each->up.peer_port != peer.port || !each->Lists(IpOf(peer))) continue;
    if (!found || rank(*each) > rank(*found)) found = each.get();
  }
  if (!found) return EINVAL;
  Refresh(call, *found);
  return Give(call, PathInfo(call, *found, IpOf(peer)));
}

// RFC 6458, 9.3 and 9.5.
int GetAddresses(OptionCall& call, bool peers) {
  auto header = ValueOf<std::array<int32_t, 2>>(call);  // the fixed part of sctp_getaddrs
  if (!header) return EINVAL;
  const Socket& socket = call.socket;
  const bool of_socket = !peers && (*header)[0] == 0 && socket.style == Socket::Style::kOneToMany;
  const Association* const association = of_socket ? nullptr : SubjectOf(socket, (*header)[0]).association;
  if (!association && (peers || (*header)[0] != 0)) return EINVAL;
  const bool pairs = !peers && association && !association->locals.empty();
  Bytes packed;
  (*header)[1] = 0;
  for (const IpAddress& ip : peers ? association->peers : pairs ? association->locals : socket.bound) {
    if (!socket.CanReach(ip)) continue;
    const uint16_t port = peers ? association->up.peer_port : pairs ? association->up.local_port : socket.port;
    Append(packed, ViewOf(socket.Name(ip, port)));
    ++(*header)[1];
  }
  if (call.value.size() < sizeof *header + packed.size()) return ENOMEM;
  Give(call, *header);
  Append(call.value, packed);
  return 0;
}

int GetIds(OptionCall& call) {
  const auto count = static_cast<uint32_t>(call.socket.associations.size());
  if (call.value.size() < (count + 1) * sizeof(sctp_assoc_t)) return EINVAL;
  Give(call, count);
  for (const auto& [id, association] : call.socket.associations) Append(call.value, ViewOf(id));
  return 0;
}

int GetEvents(OptionCall& call) {
  std::array<uint8_t, sizeof(sctp_event_subscribe)> events{};
  for (size_t i = 0; i < events.size(); ++i) events[i] = call.socket.slot.Wants(SCTP_SN_TYPE_BASE + i) ? 1 : 0;
  return Give(call, events, 1);
}

sctp_sndrcvinfo DefaultsOf(const OptionCall& call, const Association* association) {
  return association ? call.commons.SlotOf(association->id).defaults : call.socket.options.defaults;
}

// Timers and limits. Returns nothing for any other option.
std::optional<int> GetTuning(OptionCall& call) {
  using client::Tuning;
  switch (call.name) {
    case SCTP_INITMSG:
      return Give(call, sctp_initmsg{InForce(call, nullptr, &Tuning::outbound_streams),
                                     InForce(call, nullptr, &Tuning::inbound_streams),
                                     InForce(call, nullptr, &Tuning::init_max_retransmissions), 0});
    case SCTP_RTOINFO:
      return GiveAbout<sctp_rtoinfo>(call, [&](sctp_rtoinfo& info, const Association* of) {
        info = {info.srto_assoc_id, InForce(call, of, &Tuning::rto_initial_ms), InForce(call, of, &Tuning::rto_max_ms),
                InForce(call, of, &Tuning::rto_min_ms)};
        return 0;
      });
    case SCTP_ASSOCINFO:
      return GiveAbout<sctp_assocparams>(call, [&](sctp_assocparams& given, Association* of) {
        if (of) Refresh(call, *of);
        const uint32_t window = of ? kSocketBuffer : 0;
        given = {given.sasoc_assoc_id,
                 InForce(call, of, &Tuning::association_max_retransmissions),
                 static_cast<uint16_t>(of ? of->peers.size() : 0),
                 of && of->figures ? of->figures->peer_window : window,
                 window,
                 kUsualCookieLifeMs};
        return 0;
      });
    case SCTP_PEER_ADDR_PARAMS:
      const auto fill = [&](sctp_paddrparams& given, const Association* of) {
        given = {.spp_assoc_id = given.spp_assoc_id,
                 .spp_address = given.spp_address,
                 .spp_hbinterval = InForce(call, of, &Tuning::heartbeat_interval_ms),
                 .spp_pathmaxrxt = InForce(call, of, &Tuning::path_max_retransmissions),
                 .spp_pathmtu = of ? kUsualMtu : 0,
                 .spp_flags = SPP_HB_ENABLE | SPP_PMTUD_ENABLE | SPP_SACKDELAY_ENABLE};
        return 0;
      };
      return GiveAbout<sctp_paddrparams>(call, fill, 0, kOldPathParametersSize);
  }
  return std::nullopt;
}

// What sends and receives are given unless they say otherwise. Returns nothing for any other option.
std::optional<int> GetDefault(OptionCall& call) {
  switch (call.name) {
    case SCTP_DEFAULT_SEND_PARAM: {
      const auto fill = [&](sctp_sndrcvinfo& info, const Association* of) {
        const sctp_assoc_t id = info.sinfo_assoc_id;
        (info = DefaultsOf(call, of)).sinfo_assoc_id = id;
        return 0;
      };
      return GiveAbout<sctp_sndrcvinfo>(call, fill, offsetof(sctp_sndrcvinfo, sinfo_assoc_id));
    }
    case SCTP_DEFAULT_SNDINFO: {
      const auto fill = [&](sctp_sndinfo& info, const Association* of) {
        const sctp_sndrcvinfo full = DefaultsOf(call, of);
        info = {full.sinfo_stream, full.sinfo_flags, full.sinfo_ppid, full.sinfo_context, info.snd_assoc_id};
        return 0;
      };
      return GiveAbout<sctp_sndinfo>(call, fill, offsetof(sctp_sndinfo, snd_assoc_id));
    }
    case SCTP_CONTEXT:
      return GiveAbout<sctp_assoc_value>(call, [&](sctp_assoc_value& context, const Association* of) {
        context.assoc_value = of ? of->context : call.socket.options.context;
        return 0;
      });
    case SCTP_EVENT:
      return GiveAbout<sctp_event>(call, [&](sctp_event& event, const Association*) {
        if (event.se_type < SCTP_SN_TYPE_BASE || event.se_type > SCTP_SN_TYPE_MAX) return EINVAL;
        event.se_on = call.socket.slot.Wants(static_cast<sctp_sn_type>(event.se_type)) ? 1 : 0;
        return 0;
      });
    case SCTP_PRIMARY_ADDR:
      return GiveAbout<sctp_prim>(call, [&](sctp_prim& primary, const Association* of) {
        if (of) Store(call.socket.Name(PrimaryOf(*of), of->up.peer_port), static_cast<void*>(&primary.ssp_addr));
        return of ? 0 : EINVAL;
      });
  }
  return std::nullopt;
}

int GetSctpOption(OptionCall& call) {
  if (const std::optional<int> error = GetTuning(call)) return *error;
  if (const std::optional<int> error = GetDefault(call)) return *error;
  const Options& options = call.socket.options;
  const bool one_to_one = call.socket.style == Socket::Style::kOneToOne;
  switch (call.name) {
    case SCTP_STATUS:
      return GetStatus(call);
    case SCTP_GET_PEER_ADDR_INFO:
      return GetPathInfo(call);
    case SCTP_GET_PEER_ADDRS:
    case SCTP_GET_LOCAL_ADDRS:
      return GetAddresses(call, call.name == SCTP_GET_PEER_ADDRS);
    case SCTP_GET_ASSOC_NUMBER:
      return one_to_one ? EOPNOTSUPP : GiveNumber(call, static_cast<int>(call.socket.associations.size()));
    case SCTP_GET_ASSOC_ID_LIST:
      return one_to_one ? EOPNOTSUPP : GetIds(call);
    case SCTP_AUTOCLOSE:
      return one_to_one ? EOPNOTSUPP : GiveNumber(call, static_cast<int>(options.autoclose / 1s));
    case SCTP_EVENTS:
      return GetEvents(call);
    case SCTP_RECVRCVINFO:
      return GiveNumber(call, options.wants_rcvinfo);
    case SCTP_RECVNXTINFO:
      return GiveNumber(call, options.wants_nxtinfo);
    case SCTP_I_WANT_MAPPED_V4_ADDR:
      return GiveNumber(call, options.maps_ipv4);
    case SCTP_DISABLE_FRAGMENTS:
      return GiveNumber(call, options.unfragmented);
    case SCTP_REUSE_PORT:
      return GiveNumber(call, options.reuses_address);
  }
  if (!IsExtension(call.name)) return Unknown(call);
  return GiveAbout<sctp_assoc_value>(call, [](sctp_assoc_value& supported, const Association*) {
    supported.assoc_value = 0;
    return 0;
  });
}

int GetSocketOption(OptionCall& call) {
  const Socket& socket = call.socket;
  switch (call.name) {
    case SO_ERROR:
      return GiveNumber(call, socket.slot.TakeError());
    case SO_TYPE:
      return GiveNumber(call, socket.style == Socket::Style::kOneToOne ? SOCK_STREAM : SOCK_SEQPACKET);
    case SO_DOMAIN:
      return GiveNumber(call, socket.family);
    case SO_PROTOCOL:
      return GiveNumber(call, IPPROTO_SCTP);
    case SO_ACCEPTCONN:
      return GiveNumber(call, socket.state == Socket::State::kListening);
    case SO_REUSEADDR:
    case SO_REUSEPORT:
      return GiveNumber(call, socket.options.reuses_address);
    case SO_LINGER:
      return Give(call, socket.options.lingering, 0);
  }
  return Unknown(call);
}

int Recall(OptionCall& call, const InertOption& option) {
  const auto& remembered = call.socket.options.remembered;
  const auto found = remembered.find({call.level, call.name});
  if (call.level == SOL_SOCKET && (call.name == SO_SNDBUF || call.name == SO_RCVBUF)) {
    int size = kSocketBuffer / 2;
    if (found != remembered.end()) std::memcpy(&size, found->second.data(), sizeof size);
    return GiveNumber(call, 2 * std::clamp(size, 0, INT32_MAX / 2));  // as socket(7) has it
  }
  Bytes value = found != remembered.end() ? found->second : Bytes();
  if (option.size != 0) value.resize(option.size);
  value.resize(std::min(value.size(), call.value.size()));
  call.value = value;
  return 0;
}

}  // namespace

int GetOption(OptionCall& call) {
  if (const InertOption* const option = FindInert(call)) return Recall(call, *option);
  if (call.level == SOL_SCTP) return GetSctpOption(call);
  if (call.level == SOL_SOCKET) return GetSocketOption(call);
  if (call.level == SOL_IPV6 && call.name == IPV6_V6ONLY && call.socket.family == AF_INET6) {
    return GiveNumber(call, call.socket.options.ipv6_only);
  }
  return Unknown(call);
}

}  // namespace hitless::exec
