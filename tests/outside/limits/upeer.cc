// A peer on libusrsctp, with the same settings as crowd.cc.   upeer ADDRESS STREAMS PROFILE
#include <arpa/inet.h>
#include <usrsctp.h>
#include <atomic>
#include "message.h"
struct A {
  struct socket* s = nullptr;
  uint64_t key = 0;
  int streams = 0;
  bool up = false, closing = false, has_draw = false;
  Draw draw;
  double owed = 0, due = 0;
  std::string partial;
  Numbering mine, theirs;
};
template <typename T>
void Set(struct socket* s, int level, int name, T value) {
  if (usrsctp_setsockopt(s, level, name, &value, sizeof value)) perror("setsockopt"), exit(2);
}
uint32_t address;
int streams;
std::deque<A> all;
void Dial(A& a) {
  static int port = 10000;
  a = {};
  a.s = usrsctp_socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP, nullptr, nullptr, 0, nullptr);
  sctp_udpencaps udp{};
  udp.sue_address.ss_family = AF_INET, udp.sue_port = htons(getenv("OVER_IP") ? 0 : 9899);
  Set(a.s, IPPROTO_SCTP, SCTP_REMOTE_UDP_ENCAPS_PORT, udp),
      Set(a.s, IPPROTO_SCTP, SCTP_INITMSG, sctp_initmsg{uint16_t(streams), uint16_t(streams), 0, 0});
  Set(a.s, IPPROTO_SCTP, SCTP_NODELAY, 1), Set(a.s, IPPROTO_SCTP, SCTP_RECVRCVINFO, 1),
      Set(a.s, IPPROTO_SCTP, SCTP_EVENT, sctp_event{SCTP_FUTURE_ASSOC, SCTP_ASSOC_CHANGE, 1});
  Set(a.s, SOL_SOCKET, SO_RCVBUF, 2 << 20), Set(a.s, SOL_SOCKET, SO_SNDBUF, 2 << 20), usrsctp_set_non_blocking(a.s, 1);
  sockaddr_in me{AF_INET, htons(++port), {htonl(address)}},
      to{AF_INET, htons(2905), {htonl(0xc0000201 + int(set["dial"]))}};
  a.key = uint64_t(address) << 16 | port;
  if (usrsctp_bind(a.s, (sockaddr*)&me, sizeof me) ||
      (usrsctp_connect(a.s, (sockaddr*)&to, sizeof to) && errno != EINPROGRESS))
    perror("connect"), exit(2);
}
void Read(A& a) {
  static char buffer[1 << 17];
  static double &received = count["received"], &received_bytes = count["received_bytes"];
  while (a.s) {
    sctp_rcvinfo info{};
    sockaddr_in from;
    socklen_t from_size = sizeof from, info_size = sizeof info;
    unsigned type = 0;
    int flags = 0;
    const ssize_t n =
        usrsctp_recvv(a.s, buffer, sizeof buffer, (sockaddr*)&from, &from_size, &info, &info_size, &type, &flags);
    if (n <= 0) return;
    if (flags & MSG_NOTIFICATION) {
      const auto& change = reinterpret_cast<sctp_notification*>(buffer)->sn_assoc_change;
      if (change.sac_state == SCTP_COMM_UP) {
        a.up = true, a.streams = change.sac_outbound_streams, ++count["ups"], ++count["up"];
        continue;
      }
      ++count[change.sac_state == SCTP_SHUTDOWN_COMP ? "closed" : a.up ? "aborted" : "refused"], count["up"] -= a.up;
      a = {};
    } else if (a.partial.append(buffer, n); flags & MSG_EOR) {
      ++received, received_bytes += a.partial.size();
      a.theirs.Check(~a.key, info.rcv_sid, ntohl(info.rcv_ppid), a.partial.data(), a.partial.size());
      std::string().swap(a.partial);
    }
  }
}
uint32_t Send(A& a) {
  static std::string bytes;
  static double &sent = count["sent"], &sent_bytes = count["sent_bytes"];
  if (!a.up || a.closing || Now() < a.due) return 0;
  if (!std::exchange(a.has_draw, true)) a.draw = a.mine.Peek(a.streams);
  const Draw& d = a.draw;
  bytes.resize(d.size);
  Fill(bytes.data(), Seed(a.key, d.stream, d.protocol), 0, d.size), Stamp(bytes);
  sctp_sndinfo info{
      .snd_sid = d.stream, .snd_flags = uint16_t(d.unordered() ? SCTP_UNORDERED : 0), .snd_ppid = htonl(d.protocol)};
  if (usrsctp_sendv(a.s, bytes.data(), d.size, nullptr, 0, &info, sizeof info, SCTP_SENDV_SNDINFO, 0) < 0)
    return a.due = Now() + 0.005 + d.size / 2e7, 0;
  a.mine.Use(d), a.has_draw = false, ++sent, sent_bytes += d.size;
  return d.size;
}
int main(int, char** argv) {
  address = ntohl(inet_addr(argv[1])), streams = atoi(argv[2]);
  const std::string p = argv[3];
  const bool seldom = p == "seldom";  // as tuned, with the heartbeat interval of RFC 9260
  const bool tuned = p == "tuned" || seldom, carrier = p == "carrier";
  usrsctp_init(getenv("OVER_IP") ? 0 : 9899, nullptr, nullptr);
  if (p != "stock") {  // the profiles of workloads/README.md
    usrsctp_sysctl_set_sctp_rto_initial_default(carrier ? 120
                                                : tuned ? 200
                                                        : 1000),
        usrsctp_sysctl_set_sctp_rto_min_default(carrier ? 120
                                                : tuned ? 100
                                                        : 1000);
    usrsctp_sysctl_set_sctp_rto_max_default(carrier ? 120
                                            : tuned ? 400
                                                    : 60000),
        usrsctp_sysctl_set_sctp_path_rtx_max_default(carrier ? 3
                                                     : tuned ? 2
                                                             : 5);
    usrsctp_sysctl_set_sctp_assoc_rtx_max_default(10),
        usrsctp_sysctl_set_sctp_heartbeat_interval_default((carrier || tuned) && !seldom ? 1000 : 30000);
    usrsctp_sysctl_set_sctp_delayed_sack_time_default(200),
        usrsctp_sysctl_set_sctp_path_pf_threshold(p == "quick" ? 0 : 0xffff),
        usrsctp_sysctl_set_sctp_asconf_enable(p == "asconf");
  }
  for (int fd = 3, size = 32 << 20; fd < 16; ++fd)
    for (int name : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) setsockopt(fd, SOL_SOCKET, name, &size, sizeof size);
  double &want = set["open"], &rate = set["rate"], &hot = set["hot"], &burst = set["burst"], &reading = set["read"] = 1,
         &closes = set["closes"], credit = 0, close_credit = 0;
  for (double before = Now(), now;; before = now, usleep(2000)) {
    now = Now();
    bool told = false;
    count["own_pause"] = std::max(count["own_pause"], now - before);
    ReadCommands([&] {
      told = true;
      double owed = 0;
      for (A& a : all) owed += std::max(a.owed, 0.0);
      count["owed"] = owed;
    });
    if (told) count["own_pause"] = 0;
    if (burst) {
      for (A& a : all) a.owed = std::max(burst, 0.0);
      burst = 0;
    }
    if (all.size() < want) all.emplace_back();
    if (all.empty()) continue;
    for (credit = std::min(credit + (now - before) * rate, rate / 10 + 1); credit >= 1; --credit)
      Send(all[hot && Uniform() < hot ? 0 : rnd() % all.size()]);
    for (close_credit += (now - before) * closes; close_credit >= 1; --close_credit)
      if (A& a = all[rnd() % all.size()]; a.up && !a.closing) a.closing = true, usrsctp_shutdown(a.s, SHUT_WR);
    for (A& a : all) {
      if (!a.s) Dial(a);
      if ((reading || !a.up) && usrsctp_get_events(a.s) & SCTP_EVENT_READ) Read(a);
      for (uint32_t size, k = 0; k < 16 && a.owed > 0 && (size = Send(a)); ++k) a.owed -= size;
    }
  }
}
