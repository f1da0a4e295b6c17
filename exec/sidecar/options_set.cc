#include "sidecar/option_table.h"

namespace hitless::exec {
namespace {

void NotHonoured(const OptionCall& call, std::string_view what, std::string_view instead) {
  call.complaints.Add(fmt::format("{} is not honoured: {}.", what, instead));
}

// Calls `set` with the value, if that is long enough.
template <typename T>
int With(const OptionCall& call, auto&& set, size_t least = sizeof(T)) {
  const std::optional<T> value = ValueOf<T>(call, least);
  return value ? set(*value) : EINVAL;
}

int SetFlag(const OptionCall& call, bool& flag) {
  return With<int>(call, [&](int value) {
    flag = value != 0;
    return 0;
  });
}

// Zero leaves a value as it is (RFC 6458, 8.1.1).
template <typename T>
void Choose(client::Tuning& tuning, T client::Tuning::*field, uint32_t wanted) {
  if (wanted != 0 && (tuning.*field != 0 || wanted != kUsualTuning.*field)) tuning.*field = static_cast<T>(wanted);
}

int Tune(const OptionCall& call, std::string_view title, sctp_assoc_t id, auto&& change) {
  const Subject subject = SubjectOf(call.socket, id);
  if (!subject.valid) return EINVAL;
  client::Tuning tuning = subject.association ? subject.association->tuning : call.socket.options.tuning;
  const client::Tuning before = tuning;
  if (const int error = change(tuning)) return error;
  if (!subject.association) {
    call.socket.options.tuning = tuning;
  } else if (tuning != before) {
    NotHonoured(call, title, "an association keeps the timers that it opened with");
  }
  return 0;
}

int SetTimeouts(const OptionCall& call, const sctp_rtoinfo& info) {
  return Tune(call, "SCTP_RTOINFO", info.srto_assoc_id, [&](client::Tuning& tuning) {
    Choose(tuning, &client::Tuning::rto_initial_ms, info.srto_initial);
    Choose(tuning, &client::Tuning::rto_min_ms, info.srto_min);
    Choose(tuning, &client::Tuning::rto_max_ms, info.srto_max);
    return tuning.rto_max_ms != 0 && tuning.rto_min_ms > tuning.rto_max_ms ? EINVAL : 0;
  });
}

int SetAssociationParameters(const OptionCall& call, const sctp_assocparams& parameters) {
  if (parameters.sasoc_cookie_life != 0 && parameters.sasoc_cookie_life != kUsualCookieLifeMs) {
    NotHonoured(call, "The cookie's life in SCTP_ASSOCINFO", "the peer group's applies");
  }
  return Tune(call, "SCTP_ASSOCINFO", parameters.sasoc_assoc_id, [&](client::Tuning& tuning) {
    Choose(tuning, &client::Tuning::association_max_retransmissions, parameters.sasoc_asocmaxrxt);
    return 0;
  });
}

int SetPathParameters(const OptionCall& call, const sctp_paddrparams& parameters) {
  const uint32_t flags = parameters.spp_flags;
  if ((flags & SPP_HB) == SPP_HB || (flags & SPP_PMTUD) == SPP_PMTUD || (flags & SPP_SACKDELAY) == SPP_SACKDELAY) {
    return EINVAL;
  }
  if ((flags & ~(SPP_HB_ENABLE | SPP_PMTUD_ENABLE | SPP_SACKDELAY_ENABLE)) != 0 || parameters.spp_sackdelay != 0) {
    NotHonoured(call, "Part of SCTP_PEER_ADDR_PARAMS", "only the heartbeat interval and the retransmission limit are");
  }
  return Tune(call, "SCTP_PEER_ADDR_PARAMS", parameters.spp_assoc_id, [&](client::Tuning& tuning) {
    if ((flags & SPP_HB_ENABLE) != 0) Choose(tuning, &client::Tuning::heartbeat_interval_ms, parameters.spp_hbinterval);
    Choose(tuning, &client::Tuning::path_max_retransmissions, parameters.spp_pathmaxrxt);
    return 0;
  });
}

int Subscribe(const OptionCall& call, size_t type, bool wanted) {
  std::atomic<uint32_t>& events = call.socket.slot.events;
  wanted ? events.fetch_or(BitOfEvent(type)) : events.fetch_and(~BitOfEvent(type));
  if (wanted && type == SCTP_SENDER_DRY_EVENT) NotHonoured(call, "SCTP_SENDER_DRY_EVENT", "it never comes");
  if (wanted && type == SCTP_REMOTE_ERROR)
    NotHonoured(call, "SCTP_REMOTE_ERROR", "the gateway deals with ERROR chunks");
  if (wanted && type == SCTP_ADAPTATION_INDICATION) NotHonoured(call, "SCTP_ADAPTATION_INDICATION", "it never comes");
  return 0;
}

int SetEvents(const OptionCall& call) {
  if (call.value.size() > sizeof(sctp_event_subscribe)) return EINVAL;
  for (size_t i = 0; i < call.value.size(); ++i) Subscribe(call, SCTP_SN_TYPE_BASE + i, call.value[i] != 0);
  return 0;
}

int SetEvent(const OptionCall& call, const sctp_event& event) {
  const Subject subject = SubjectOf(call.socket, event.se_assoc_id);
  if (event.se_type < SCTP_SN_TYPE_BASE || event.se_type > SCTP_SN_TYPE_MAX || !subject.valid) return EINVAL;
  if (subject.association && call.socket.style == Socket::Style::kOneToMany) {
    NotHonoured(call, "SCTP_EVENT for one association", "it applies to the whole socket");
  }
  return Subscribe(call, event.se_type, event.se_on != 0);
}

// For one association, those to come, those that there are, or all.
int SetDefault(const OptionCall& call, sctp_assoc_t id, auto&& of_socket, auto&& of_association) {
  const Subject subject = SubjectOf(call.socket, id);
  if (!subject.valid) return EINVAL;
  if (subject.association) {
    of_association(*subject.association);
    return 0;
  }
  const bool many = call.socket.style == Socket::Style::kOneToMany;
  if (!many || id != SCTP_CURRENT_ASSOC) of_socket(call.socket.options);
  for (const auto& [each, association] : call.socket.associations) {
    if (id != SCTP_FUTURE_ASSOC) of_association(*association);
  }
  return 0;
}

int SetSendDefaults(const OptionCall& call, const sctp_sndrcvinfo& info) {
  if ((info.sinfo_flags & ~kDefaultSendFlags) != 0) return EINVAL;
  return SetDefault(
      call, info.sinfo_assoc_id, [&](Options& options) { options.defaults = info; },
      [&](Association& association) { call.commons.SlotOf(association.id).defaults = info; });
}

int SetContext(const OptionCall& call, const sctp_assoc_value& context) {
  return SetDefault(
      call, context.assoc_id, [&](Options& options) { options.context = context.assoc_value; },
      [&](Association& association) { association.context = context.assoc_value; });
}

int SetInit(const OptionCall& call, const sctp_initmsg& init) {
  client::Tuning& tuning = call.socket.options.tuning;
  Choose(tuning, &client::Tuning::outbound_streams, init.sinit_num_ostreams);
  Choose(tuning, &client::Tuning::inbound_streams, init.sinit_max_instreams);
  Choose(tuning, &client::Tuning::init_max_retransmissions, init.sinit_max_attempts);
  if (init.sinit_max_init_timeo != 0) NotHonoured(call, "The timeout in SCTP_INITMSG", "the greatest RTO applies");
  return 0;
}

int SetSctpOption(const OptionCall& call) {
  Options& options = call.socket.options;
  switch (call.name) {
    case SCTP_INITMSG:
      return With<sctp_initmsg>(call, [&](const auto& init) { return SetInit(call, init); });
    case SCTP_RTOINFO:
      return With<sctp_rtoinfo>(call, [&](const auto& info) { return SetTimeouts(call, info); });
    case SCTP_ASSOCINFO:
      return With<sctp_assocparams>(call, [&](const auto& given) { return SetAssociationParameters(call, given); });
    case SCTP_PEER_ADDR_PARAMS:
      return With<sctp_paddrparams>(
          call, [&](const auto& given) { return SetPathParameters(call, given); }, kOldPathParametersSize);
    case SCTP_EVENTS:
      return SetEvents(call);
    case SCTP_EVENT:
      return With<sctp_event>(call, [&](const auto& event) { return SetEvent(call, event); });
    case SCTP_DEFAULT_SEND_PARAM:
      return With<sctp_sndrcvinfo>(call, [&](const auto& info) { return SetSendDefaults(call, info); });
    case SCTP_DEFAULT_SNDINFO:
      return With<sctp_sndinfo>(call, [&](const sctp_sndinfo& info) {
        return SetSendDefaults(
            call, {info.snd_sid, 0, info.snd_flags, info.snd_ppid, info.snd_context, 0, 0, 0, info.snd_assoc_id});
      });
    case SCTP_CONTEXT:
      return With<sctp_assoc_value>(call, [&](const auto& context) { return SetContext(call, context); });
    case SCTP_AUTOCLOSE:
      if (call.socket.style == Socket::Style::kOneToOne) return EOPNOTSUPP;
      return With<uint32_t>(call, [&](uint32_t seconds) {
        options.autoclose = seconds * 1s;
        return 0;
      });
    case SCTP_PRIMARY_ADDR:
      return With<sctp_prim>(call, [&](const sctp_prim& primary) {
        NotHonoured(call, "SCTP_PRIMARY_ADDR", "the gateway chooses the path");
        return SubjectOf(call.socket, primary.ssp_assoc_id).association ? 0 : EINVAL;
      });
    case SCTP_RECVRCVINFO:
      return SetFlag(call, options.wants_rcvinfo);
    case SCTP_RECVNXTINFO:
      return SetFlag(call, options.wants_nxtinfo);
    case SCTP_I_WANT_MAPPED_V4_ADDR:
      return SetFlag(call, options.maps_ipv4);
    case SCTP_DISABLE_FRAGMENTS:
      return SetFlag(call, options.unfragmented);
    case SCTP_REUSE_PORT:
      return call.socket.style == Socket::Style::kOneToOne ? SetFlag(call, options.reuses_address) : EOPNOTSUPP;
  }
  if (!IsExtension(call.name)) return Unknown(call);
  return With<sctp_assoc_value>(call, [&](const sctp_assoc_value& wanted) {
    if (wanted.assoc_value != 0)
      NotHonoured(call, fmt::format("The SCTP option {}", call.name), "its extension stays off");
    return 0;
  });
}

int Remember(const OptionCall& call, const InertOption& option) {
  if (call.value.size() < std::min(option.size, sizeof(int)) && call.level != SOL_IP) return EINVAL;
  const bool asks = std::ranges::any_of(call.value, [](uint8_t byte) { return byte != 0; });
  if (asks && !option.instead.empty()) NotHonoured(call, option.title, option.instead);
  if (!asks && option.name == SCTP_NODELAY && option.level == SOL_SCTP) {
    NotHonoured(call, "Turning SCTP_NODELAY off", "no message waits for another");
  }
  Bytes& kept = call.socket.options.remembered[{call.level, call.name}] = call.value;
  kept.resize(std::min(kept.size(), sizeof(sctp_probeinterval) + sizeof(sctp_paddrthlds_v2)));
  return 0;
}

}  // namespace

int SetOption(OptionCall& call) {
  Options& options = call.socket.options;
  if (const InertOption* const option = FindInert(call)) return Remember(call, *option);
  if (call.level == SOL_SCTP) return SetSctpOption(call);
  if (call.level == SOL_SOCKET && (call.name == SO_REUSEADDR || call.name == SO_REUSEPORT)) {
    return SetFlag(call, options.reuses_address);
  }
  if (call.level == SOL_SOCKET && call.name == SO_LINGER) {
    return With<linger>(call, [&](const linger& lingering) {
      options.lingering = {lingering.l_onoff != 0 ? 1 : 0, lingering.l_linger};
      return 0;
    });
  }
  if (call.level == SOL_IPV6 && call.name == IPV6_V6ONLY && call.socket.family == AF_INET6) {
    return call.socket.port != 0 ? EINVAL : SetFlag(call, options.ipv6_only);
  }
  return Unknown(call);
}

}  // namespace hitless::exec
