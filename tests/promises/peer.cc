// A peer switch on libusrsctp: open-loop Poisson traffic over many associations, which it dials again when they end.
//   peer log= control= number= associations= churners= rate= profile= seed= [raw=1] [multihomed=1 | two_networks=1]
//   [size=] [unordered=] [listens=1] [opens=1] [even=1]
// With serves=1 and life=, it is a backend of the proxy: it writes on each association once it has answered an ASP Up.
#include <arpa/inet.h>
#include <sched.h>
#include <usrsctp.h>

#include <algorithm>
#include <deque>

#include "common.h"

namespace {

struct Pending {
  uint64_t due;
  size_t size;
};
struct Slot {
  struct socket* socket = nullptr;
  uint32_t conn = 0;
  bool churns = false, accepted = false, up = false, closing = false, opening = false;
  int gateway = 0;
  uint64_t dial_at = 0, close_at = 0;
  std::deque<Pending> queue;
  std::string partial;
};

Log* out;
int number;
bool serves;

template <typename T>
void Set(struct socket* s, int level, int name, T value) {
  if (usrsctp_setsockopt(s, level, name, &value, sizeof value)) perror("setsockopt"), exit(2);
}
sockaddr_in Address(int subnet, int host, int port, int network = 1) {
  return {AF_INET, htons(port), {htonl(10 << 24 | network << 16 | subnet << 8 | host)}, {}};
}

// The project's published profiles.
void UseProfile(const std::string& p) {
  if (p == "stock") return;
  const bool tuned = p == "tuned", carrier = p == "carrier";
  usrsctp_sysctl_set_sctp_rto_initial_default(carrier ? 120 : tuned ? 200 : 1000);
  usrsctp_sysctl_set_sctp_rto_min_default(carrier ? 120 : tuned ? 100 : 1000);
  usrsctp_sysctl_set_sctp_rto_max_default(carrier ? 120 : tuned ? 400 : 60000);
  usrsctp_sysctl_set_sctp_path_rtx_max_default(carrier ? 3 : tuned ? 2 : 5);
  usrsctp_sysctl_set_sctp_assoc_rtx_max_default(10);
  usrsctp_sysctl_set_sctp_heartbeat_interval_default(carrier || tuned ? 1000 : 30000);
  usrsctp_sysctl_set_sctp_delayed_sack_time_default(200);
  usrsctp_sysctl_set_sctp_path_pf_threshold(p == "quick" ? 0 : 0xffff);
  usrsctp_sysctl_set_sctp_asconf_enable(p == "asconf");
}

struct socket* Open(int port) {
  struct socket* s = usrsctp_socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP, nullptr, nullptr, 0, nullptr);
  sctp_udpencaps encapsulation{};
  encapsulation.sue_address.ss_family = AF_INET, encapsulation.sue_port = htons(kUdpPort);
  if (!Number("raw")) Set(s, IPPROTO_SCTP, SCTP_REMOTE_UDP_ENCAPS_PORT, encapsulation);
  Set(s, IPPROTO_SCTP, SCTP_INITMSG, sctp_initmsg{kStreams, kStreams, 0, 0});
  Set(s, IPPROTO_SCTP, SCTP_NODELAY, 1);
  Set(s, IPPROTO_SCTP, SCTP_RECVRCVINFO, 1);
  Set(s, IPPROTO_SCTP, SCTP_EVENT, sctp_event{SCTP_FUTURE_ASSOC, SCTP_ASSOC_CHANGE, 1});
  Set(s, SOL_SOCKET, SO_RCVBUF, 2 << 20);
  Set(s, SOL_SOCKET, SO_SNDBUF, 2 << 20);
  usrsctp_set_non_blocking(s, 1);
  sockaddr_in me = Address(1, number, port),
              also = Number("two_networks") ? Address(1, number, port, 4) : Address(2, number, port);
  if (usrsctp_bind(s, (sockaddr*)&me, sizeof me)) perror("bind"), exit(2);
  if ((Number("multihomed") || Number("two_networks")) && usrsctp_bindx(s, (sockaddr*)&also, 1, SCTP_BINDX_ADD_ADDR))
    perror("bindx"), exit(2);
  return s;
}

void Dial(Slot& slot) {
  static int steady_port = 10000, churn_port = kChurnPorts;
  const int port = slot.churns ? churn_port++ : steady_port++;
  struct socket* s = Open(port);
  sockaddr_in to = Address(0, 1 + slot.gateway, kSctpPort);
  slot.socket = s, slot.conn = number << 16 | port;
  out->Add({.conn = slot.conn, .type = kDial});
  if (usrsctp_connect(s, (sockaddr*)&to, sizeof to) && errno != EINPROGRESS) perror("connect"), exit(2);
}

// An association that the application has opened. It is known by the gateway's port.
void Accept(struct socket* listener, std::deque<Slot>& slots) {
  sockaddr_in from;
  socklen_t size = sizeof from;
  struct socket* s = usrsctp_accept(listener, (sockaddr*)&from, &size);
  if (!s) return;
  usrsctp_set_non_blocking(s, 1);
  const auto idle = std::ranges::find_if(slots, [](const Slot& slot) { return slot.accepted && !slot.socket; });
  (idle == slots.end() ? slots.emplace_back() : *idle) = {
      .socket = s, .conn = uint32_t(number << 16 | ntohs(from.sin_port)), .churns = !serves, .accepted = true};
}

// The socket is left open: usrsctp_close races with the library's timers.
void End(Slot& slot, uint64_t why) {
  out->Add({.aux = why, .conn = slot.conn, .type = kDown});
  slot = {.churns = slot.churns,
          .accepted = slot.accepted,
          .gateway = slot.up ? slot.gateway : !slot.gateway,
          .dial_at = Now() + DrawGap(10)};
}

void SendOpening(Slot& slot, std::string_view message) {
  sctp_sndinfo info{.snd_ppid = htonl(kM3ua)};
  usrsctp_sendv(slot.socket, message.data(), message.size(), nullptr, 0, &info, sizeof info, SCTP_SENDV_SNDINFO, 0);
}

void Read(Slot& slot) {
  static char buffer[1 << 17];
  while (slot.socket) {
    sctp_rcvinfo info{};
    sockaddr_in from;
    socklen_t from_size = sizeof from, info_size = sizeof info;
    unsigned info_type = 0;
    int flags = 0;
    const ssize_t n = usrsctp_recvv(slot.socket, buffer, sizeof buffer, (sockaddr*)&from, &from_size, &info, &info_size,
                                    &info_type, &flags);
    if (n <= 0) return;  // every end also comes as a notification
    if (flags & MSG_NOTIFICATION) {
      const int state = reinterpret_cast<sctp_notification*>(buffer)->sn_assoc_change.sac_state;
      if (state != SCTP_COMM_UP) return End(slot, state == SCTP_SHUTDOWN_COMP ? 0 : state);
      out->Add({.conn = slot.conn, .type = kUp});
      slot.up = true;
      if (slot.churns) slot.close_at = Now() + DrawGap(1.5);
      slot.opening = Number("opens") || serves;
      if (Number("opens")) SendOpening(slot, kAspUp);
    } else if (slot.partial.empty() && std::string_view(buffer, n) == (serves ? kAspUp : kAspUpAck)) {
      if (serves) SendOpening(slot, kAspUpAck);
      out->Add({.conn = slot.conn, .type = kOpening});
      slot.opening = false;
    } else if (slot.partial.append(buffer, n); flags & MSG_EOR) {
      out->Add(Describe(kReceive, slot.conn, info.rcv_sid | (info.rcv_flags & SCTP_UNORDERED ? kUnordered : 0),
                        ntohl(info.rcv_ppid), slot.partial.data(), slot.partial.size()));
      slot.partial.clear();
    }
  }
}

void Write(Slot& slot) {
  static uint64_t id = uint64_t(number) << 40 | uint64_t(Number("life")) << 32;
  for (; !slot.queue.empty(); slot.queue.pop_front()) {
    id += (id + 1) % 256 == 1;  // A message that began with M3UA's version could pass for one of its errors.
    const std::string m = MakeMessage(++id, slot.queue.front().due, slot.queue.front().size);
    const uint16_t unordered = DrawUnordered();
    sctp_sndinfo info{.snd_sid = uint16_t(DrawZipf(kStreams)),
                      .snd_flags = uint16_t(unordered ? SCTP_UNORDERED : 0),
                      .snd_ppid = htonl(Protocol(id))};
    if (usrsctp_sendv(slot.socket, m.data(), m.size(), nullptr, 0, &info, sizeof info, SCTP_SENDV_SNDINFO, 0) >= 0)
      out->Add(Describe(kSend, slot.conn, info.snd_sid | unordered, Protocol(id), m.data(), m.size()));
    else if (errno == EWOULDBLOCK)
      return;
  }
}

void Abort(Slot& slot) {
  sctp_sndinfo info{.snd_flags = SCTP_ABORT};
  usrsctp_sendv(slot.socket, "", 0, nullptr, 0, &info, sizeof info, SCTP_SENDV_SNDINFO, 0);
  Read(slot);
  if (slot.socket) End(slot, 99);
}

// usrsctp 0.9.5 can forget a stream for good, we think when a send races with its own threads. On one core, and without
// preemption at wake-up, they seldom meet. The checker recognises what is left.
void KeepThreadsApart() {
  cpu_set_t allowed, one;
  sched_getaffinity(0, sizeof allowed, &allowed);
  int core = -1;
  for (int skip = number % CPU_COUNT(&allowed); skip >= 0;) ++core, skip -= CPU_ISSET(core, &allowed) != 0;
  CPU_ZERO(&one);
  CPU_SET(core, &one);
  const sched_param none{};
  sched_setaffinity(0, sizeof one, &one), sched_setscheduler(0, SCHED_BATCH, &none);
}

}  // namespace

int main(int, char** argv) {
  arguments = argv;
  out = new Log(Option("log"));
  const Control& control = *static_cast<Control*>(Map(Option("control"), 4096));
  number = Number("number");
  serves = Number("serves");
  srand48(Number("seed") * 1000 + number);
  KeepThreadsApart();
  usrsctp_init(Number("raw") ? 0 : kUdpPort, nullptr, nullptr);
  UseProfile(Option("profile"));
  for (int fd = 3, size = 16 << 20; fd < 16; ++fd)  // the library has no call for its kernel buffers
    for (int name : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) setsockopt(fd, SOL_SOCKET, name, &size, sizeof size);

  const size_t steady = Number("associations");
  const double rate = Number("rate");
  const bool even = Number("even");  // over the associations
  std::deque<Slot> slots(steady + Number("churners"));
  for (size_t i = 0; i < slots.size(); ++i)
    slots[i] = {.churns = i >= steady, .gateway = i % 4 == 3, .dial_at = Now() + i * 5000000};
  struct socket* listener = Number("listens") ? Open(kSctpPort) : nullptr;
  if (listener && usrsctp_listen(listener, 128)) perror("listen"), exit(2);
  int64_t bursts = 0, aborts = 0;
  for (uint64_t due = 0;; usleep(1000)) {
    const uint64_t now = Now();
    if (!control.load || slots.empty()) due = now;
    for (; due < now; due += DrawGap(rate)) {
      Slot* slot;
      do slot = &slots[even ? lrand48() % slots.size() : DrawZipf(slots.size())];
      while (Spared(slot->conn));
      if (slot->up && !slot->closing && !(serves && slot->opening)) slot->queue.push_back({due, DrawSize()});
    }
    if (control.burst_count != bursts) {
      ++bursts;
      const bool takes_part = !control.burst_peer || control.burst_peer == number;
      for (size_t i = 0; takes_part && i < steady; ++i)
        for (int64_t bytes = 0; slots[i].up && bytes < control.burst_bytes; bytes += control.burst_size)
          slots[i].queue.push_back({now, size_t(control.burst_size)});
    }
    if (control.abort_count != aborts && ++aborts && number == 1 && slots[0].up) Abort(slots[0]);
    if (listener) Accept(listener, slots);
    for (Slot& slot : slots) {
      if (!slot.socket && !slot.accepted && now >= slot.dial_at && (control.load || !slot.churns)) Dial(slot);
      if (slot.socket && control.peer_deaf != number && usrsctp_get_events(slot.socket) & SCTP_EVENT_READ) Read(slot);
      if (!slot.up || slot.opening) continue;
      Write(slot);
      // The peer closes even churning ports, and the application odd ones.
      if (slot.churns && slot.conn % 2 == 0 && !slot.closing && now > slot.close_at && slot.queue.empty())
        slot.closing = true, usrsctp_shutdown(slot.socket, SHUT_WR);
    }
  }
}
