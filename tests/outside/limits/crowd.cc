// Many cheap SCTP-over-UDP peers in one process, with congestion control and two paths.   crowd HOSTS STREAMS
// FIRST_HOST Settings: open, rate, hot, burst, read (0 or 1), withhold (0 or 1), loss, closes, aborts, fragment,
// rto_min, rto_max. It never gives an association up, but counts as "gave_up" each that has had over ten timeouts in a
// row.
#include <arpa/inet.h>
#include <nmmintrin.h>
#include "message.h"
using S = std::string;
void P16(S& s, uint16_t v) { v = htons(v), s.append((char*)&v, 2); }
void P32(S& s, uint32_t v) { v = htonl(v), s.append((char*)&v, 4); }
uint16_t G16(const char* p) {
  uint16_t v;
  return memcpy(&v, p, 2), ntohs(v);
}
uint32_t G32(const char* p) {
  uint32_t v;
  return memcpy(&v, p, 4), ntohl(v);
}
S Chunk(int type, int flags, const S& body) {
  S s{char(type), char(flags)};
  P16(s, body.size() + 4);
  s += body;
  s.resize((s.size() + 3) & ~3);
  return s;
}
enum State { kClosed, kInit, kCookie, kUp, kShutdown, kShutdownAck };
struct Out {
  uint32_t protocol, offset;
  uint16_t size, stream;
  uint8_t flags, misses = 0;
  bool gap = false, lost = false, again = false;
};
struct A {
  State state = kClosed;
  uint32_t ip, tag, peer_tag, acked, cum, rwnd = 0, sack_to = 0, withheld = 0, timed = 0, recovery = 0;
  uint16_t port, streams;
  int path = 0, tries = 0;
  long sent = 0, lost = 0, flight = 0, queued = 0, unread = 0, cwnd = 4380, ssthresh = 1 << 20;
  double timer = 0, beat = 0, owed = 0, timed_at = 0, srtt = 0, rttvar = 0, rto = 0.2, progress = 0;
  bool sack = false, dirty = false, closing = false, peer_closes = false, withholds = false, recovers = false;
  S control, partial;
  std::deque<Out> out;
  std::map<uint64_t, S> early;
  uint64_t taken = 0;
  Numbering mine, theirs;
  uint64_t key() const { return uint64_t(ip) << 16 | port; }
};
std::deque<A> all;
std::vector<A*> dirty;
std::unordered_map<uint64_t, A*> by_name;
std::deque<A*> closed;
std::vector<uint16_t> next_port;
const uint32_t kGateway[2] = {0xc0000201, 0xc0000202};
uint32_t first_host;
int fd, hosts, streams;
double now;
long opening;
double &want = set["open"], &rate = set["rate"], &hot = set["hot"], &burst = set["burst"], &reading = set["read"] = 1,
       &withhold = set["withhold"], &loss = set["loss"], &closes = set["closes"], &aborts = set["aborts"],
       &fragment = set["fragment"] = 1440, &rto_min = set["rto_min"] = 0.1, &rto_max = set["rto_max"] = 0.4,
       &most_flight = set["flight"] = 256 << 10, &at_once = set["at_once"] = 256, &most_queued = set["queue"] = 4 << 20,
       &dial = set["dial"], &window = set["window"] = 2 << 20;
double &up = count["up"], &sent = count["sent"], &sent_bytes = count["sent_bytes"], &acked = count["acked"],
       &received = count["received"], &received_bytes = count["received_bytes"], &resent = count["resent"],
       &stall = count["stall"], &most_tries = count["tries"];
struct Packet {
  S bytes;
  uint32_t from, to;
};
std::vector<Packet> packets;
void Flush() {
  static mmsghdr m[64];
  static iovec v[64];
  static sockaddr_in to[64];
  alignas(8) static char c[64][CMSG_SPACE(sizeof(in_pktinfo))];
  for (size_t i = 0; i < packets.size(); ++i) {
    to[i] = {AF_INET, htons(9899), {htonl(packets[i].to)}};
    v[i] = {packets[i].bytes.data(), packets[i].bytes.size()};
    m[i].msg_hdr = {&to[i], sizeof to[i], &v[i], 1, c[i], sizeof c[i]};
    cmsghdr* h = CMSG_FIRSTHDR(&m[i].msg_hdr);
    *h = {CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
    *(in_pktinfo*)CMSG_DATA(h) = {0, {htonl(packets[i].from)}};
  }
  for (size_t at = 0; at < packets.size();) at += std::max(1, sendmmsg(fd, m + at, packets.size() - at, MSG_DONTWAIT));
  packets.clear();
}
void Emit(uint32_t from, uint16_t port, uint32_t to, uint32_t tag, const S& chunks) {
  if (loss && Uniform() < loss) return;
  S s;
  s.reserve(12 + chunks.size());
  P16(s, port), P16(s, 2905), P32(s, tag), P32(s, 0), s += chunks;
  uint64_t crc = ~0u;
  size_t i = 0;
  for (uint64_t w; i + 8 <= s.size(); i += 8) memcpy(&w, &s[i], 8), crc = _mm_crc32_u64(crc, w);
  for (; i < s.size(); ++i) crc = _mm_crc32_u8(crc, s[i]);
  crc = ~crc, memcpy(&s[8], &crc, 4);
  packets.push_back({std::move(s), from, to});
  if (packets.size() == 64) Flush();
}
void Emit(A& a, const S& chunks, uint32_t to = 0) {
  Emit(a.ip, a.port, to ? to : kGateway[a.path], a.state == kInit ? 0 : a.peer_tag, chunks);
}
void Touch(A& a) {
  if (!std::exchange(a.dirty, true)) dirty.push_back(&a);
}
void Control(A& a, State state, S chunk) {
  a.state = state, a.control = chunk, a.timer = now + a.rto, a.tries = 0, Emit(a, chunk);
}
void Dial(A& a, uint16_t port = 0) {
  A fresh;
  fresh.ip = a.ip, fresh.dirty = a.dirty, fresh.tag = rnd() | 1, fresh.acked = -uint32_t(rnd() % 3000),
  fresh.path = dial == 2 ? rnd() % 2 : int(dial);
  a = fresh;
  if (!(a.port = port)) do
      a.port = 1024 + next_port[a.ip - first_host]++ % 64000;
    while (by_name.count(a.key()));
  by_name[a.key()] = &a;
  S b;
  P32(b, a.tag), P32(b, window), P16(b, streams), P16(b, streams), P32(b, a.acked + 1);
  Control(a, kInit, Chunk(1, 0, b));
  ++opening;
}
void End(A& a, const char* why) {
  ++count[why];
  if (a.state >= kUp)
    --up;
  else
    --opening;
  for (Out& o : a.out) count["dropped"] += o.flags & 1;
  a.out.clear(), a.sent = a.flight = 0, a.state = kClosed, by_name.erase(a.key()), closed.push_back(&a);
}
void Take(A& a, const char* c, size_t n) {
  if (bool(c[1] & 2) != a.partial.empty()) ++count["wrong"];
  a.partial.append(c + 16, n - 16);
  if (!reading) a.unread += n - 16;
  if (!(c[1] & 1)) return;
  ++received, received_bytes += a.partial.size();
  const uint32_t protocol = G32(c + 12);
  if (bool(c[1] & 4) != bool(protocol & kUnordered) || (!(c[1] & 4) && G16(c + 10) != uint16_t(protocol)))
    ++count["wrong"];
  a.theirs.Check(~a.key(), G16(c + 8), protocol, a.partial.data(), a.partial.size());
  a.partial.size() > 4096 ? S().swap(a.partial) : a.partial.clear();
}
void OnAck(A& a, uint32_t cum) {
  if (int32_t(cum - a.acked) > a.sent) return void(++count["wrong"]);
  for (; int32_t(cum - a.acked) > 0; --a.sent, a.out.pop_front()) {
    Out& o = a.out[0];
    acked += o.flags & 1, a.queued -= o.size + 16;
    o.lost ? --a.lost : o.gap ? 0 : a.flight -= o.size + 16;
    if (a.cwnd < most_flight)
      a.cwnd += a.cwnd < a.ssthresh ? o.size + 16 : std::max<long>(1, 1460 * (o.size + 16) / a.cwnd);
    if (++a.acked == a.timed && a.timed_at && !o.again) {
      const double r = now - a.timed_at;
      a.rttvar = a.srtt ? .75 * a.rttvar + .25 * std::abs(a.srtt - r) : r / 2,
      a.srtt = a.srtt ? .875 * a.srtt + .125 * r : r;
      a.rto = std::clamp(a.srtt + 4 * a.rttvar, rto_min, rto_max);
    }
    if (a.acked == a.timed) a.timed_at = 0;
    a.tries = 0, a.timer = now + a.rto, stall = std::max(stall, now - a.progress), a.progress = now;
    if (a.acked == a.recovery) a.recovers = false;
  }
  Touch(a);
}
void Lose(A& a, Out& o) {
  if (!o.gap && !o.lost) o.lost = true, ++a.lost, a.flight -= o.size + 16;
}
void OnPacket(const char* p, size_t n, uint32_t from, uint32_t to) {
  if (n < 16 || (loss && Uniform() < loss)) return;
  const auto found = by_name.find(uint64_t(to) << 16 | G16(p + 2));
  const int first = (uint8_t)p[12];
  if (found == by_name.end() || G16(p) != 2905) {
    if (G16(p) == 2905 && first != 6 && first != 14 && first != 11 && first != 9)
      Emit(to, G16(p + 2), from, first == 1 ? G32(p + 16) : G32(p + 4), Chunk(first == 8 ? 14 : 6, first != 1, ""));
    return;
  }
  A& a = *found->second;
  if (G32(p + 4) != ((first == 6 || first == 14) && p[13] & 1 ? a.peer_tag : a.tag)) {
    if (first == 4 && a.state >= kUp) ++count["other_tag"];
    return;
  }
  for (size_t at = 12, length; at + 4 <= n && (length = G16(p + at + 2)) >= 4 && a.state != kClosed;
       at += (length + 3) & ~3) {
    const char* c = p + at;
    if (c[0] == 2 && a.state == kInit) {
      a.peer_tag = G32(c + 4), a.rwnd = G32(c + 8), a.streams = std::min<int>(streams, G16(c + 14)),
      a.cum = G32(c + 16) - 1;
      for (size_t i = 20; i < length; i += (G16(c + i + 2) + 3) & ~3)
        if (G16(c + i) == 7) Control(a, kCookie, Chunk(10, 0, S(c + i + 4, G16(c + i + 2) - 4)));
    } else if (c[0] == 11 && a.state == kCookie) {
      a.state = kUp, --opening, ++up, ++count["ups"], a.beat = now, a.tries = 0,
      a.rto = std::clamp(0.2, rto_min, rto_max);
    } else if (c[0] == 4 && a.state >= kCookie) {
      Emit(a, Chunk(5, 0, S(c + 4, length - 4)), from);
    } else if (c[0] == 6) {
      if (a.state == kUp && count["aborted"] < 5)
        fprintf(stderr, "%.3f ABORT for %lx flags %d cause %d\n", now, a.key(), c[1], length >= 8 ? G16(c + 4) : 0);
      End(a, a.state == kUp ? "aborted" : a.state < kUp ? "refused" : "aborted_closing");
    } else if (c[0] == 7 && a.state >= kUp) {
      a.closing = a.peer_closes = true;
      if (int32_t(G32(c + 4) - a.acked) >= 0) OnAck(a, G32(c + 4));
      if (a.state != kUp) Control(a, kShutdownAck, Chunk(8, 0, ""));
    } else if (c[0] == 8 && a.state >= kShutdown) {
      Emit(a, Chunk(14, 0, ""), from), End(a, "closed");
    } else if (c[0] == 14 && a.state == kShutdownAck) {
      End(a, "closed");
    } else if (c[0] == 0 && a.state >= kUp) {
      const int32_t ahead = G32(c + 4) - a.cum;
      a.sack = true, a.sack_to = from, Touch(a);
      if (a.unread >= window) continue;
      if (ahead == 1) {
        for (Take(a, c, length), ++a.cum, ++a.taken; !a.early.empty() && a.early.begin()->first == a.taken + 1;
             ++a.cum, ++a.taken) {
          auto e = a.early.extract(a.early.begin());
          Take(a, e.mapped().data(), e.mapped().size());
        }
      } else if (ahead > 0 && ahead < 60000)
        a.early[a.taken + ahead] = S(c, length);
    } else if (c[0] == 3 && a.state == kUp && int32_t(G32(c + 4) - a.acked) >= 0) {
      OnAck(a, G32(c + 4)), a.rwnd = G32(c + 8);
      long top = 0;
      bool news = false;
      if (a.rwnd < 1460 || a.withholds) a.tries = 0, a.progress = now;
      for (int g = 0; g < G16(c + 12); ++g)
        for (long i = G16(c + 18 + 4 * g); i >= G16(c + 16 + 4 * g) && i <= a.sent; --i) {
          Out& o = a.out[i - 1];
          top = std::max(top, i);
          if (o.gap) {
            if (a.withholds) break;
            continue;
          }
          o.gap = news = true, a.tries = 0;
          std::exchange(o.lost, false) ? --a.lost : a.flight -= o.size + 16;
        }
      for (long i = 0; news && i < top && !a.withholds; ++i)
        if (Out& o = a.out[i]; !o.gap && o.misses < 3 && ++o.misses == 3) {
          Lose(a, o);
          if (!std::exchange(a.recovers, true))
            a.cwnd = a.ssthresh = std::max<long>(a.cwnd / 2, 5840), a.recovery = a.acked + a.sent;
        }
    }
  }
}
void Serve(A& a) {
  a.dirty = false;
  if (a.state < kUp) return;
  static S packet;
  packet.clear();
  if (std::exchange(a.sack, false)) {
    S blocks, b;
    uint64_t last = 0;
    for (auto& [tsn, _] : a.early) {
      if (blocks.size() > 800) break;
      if (!blocks.empty() && tsn == last + 1)
        blocks.resize(blocks.size() - 2);
      else
        P16(blocks, tsn - a.taken);
      P16(blocks, (last = tsn) - a.taken);
    }
    P32(b, a.cum), P32(b, std::max<long>(0, window - a.unread)), P16(b, blocks.size() / 4), P16(b, 0);
    packet = Chunk(3, 0, b + blocks);
    if (a.state == kShutdown) {
      S s;
      P32(s, a.cum);
      packet += a.control = Chunk(7, 0, s), a.timer = now + a.rto, a.tries = 0;
    }
    if (a.sack_to != kGateway[a.path] && a.sack_to) Emit(a, packet, a.sack_to), packet.clear();
  }
  const auto put = [&](long i) {
    Out& o = a.out[i];
    a.flight += o.size + 16;
    if (a.withholds && a.withheld == a.acked + 1 + i) return;
    if (!packet.empty() && packet.size() + o.size + 16 > 1460) Emit(a, packet), packet.clear();
    packet += char(0), packet += char(o.flags), P16(packet, o.size + 16), P32(packet, a.acked + 1 + i),
        P16(packet, o.stream), P16(packet, o.flags & 4 ? 0 : o.protocol), P32(packet, o.protocol);
    const size_t at = packet.size();
    packet.resize(at + ((o.size + 3) & ~3));
    Fill(&packet[at], Seed(a.key(), o.stream, o.protocol), o.offset, o.size);
  };
  for (long i = 0; a.lost && i < a.sent && (a.flight < a.cwnd || !i); ++i)
    if (Out& o = a.out[i]; o.lost) o.lost = false, o.again = true, --a.lost, ++resent, put(i);
  for (int k = 0; !a.lost && a.sent < long(a.out.size()) && a.sent < 8000 && a.flight < a.cwnd &&
                  (!a.flight || a.flight + a.out[a.sent].size <= a.rwnd);
       ++a.sent) {
    if (std::exchange(k, k + a.out[a.sent].size + 16) > 32 << 10) {
      Touch(a);
      break;
    }
    if (!a.sent) a.timer = now + a.rto, a.progress = now;
    if (withhold && !a.withholds)
      a.withholds = true, a.withheld = a.acked + 1 + a.sent, a.cwnd = std::max<long>(a.cwnd, 32 << 10);
    if (!a.timed_at && !a.withholds) a.timed = a.acked + 1 + a.sent, a.timed_at = now;
    put(a.sent);
  }
  if (!packet.empty()) Emit(a, packet);
  if (a.state == kUp && a.closing && a.out.empty()) {
    S b;
    P32(b, a.cum);
    a.peer_closes ? Control(a, kShutdownAck, Chunk(8, 0, "")) : Control(a, kShutdown, Chunk(7, 0, b));
  }
}
uint32_t Send(A& a) {
  if (a.state != kUp || a.closing || a.queued > most_queued) return 0;
  const Draw d = a.mine.Peek(a.streams);
  a.mine.Use(d);
  const uint32_t step = fragment;
  for (uint32_t at = 0; at < d.size; at += step)
    a.out.push_back({d.protocol, at, uint16_t(std::min(step, d.size - at)), d.stream,
                     uint8_t(d.unordered() * 4 + (at == 0) * 2 + (at + step >= d.size))}),
        a.queued += a.out.back().size + 16;
  ++sent, sent_bytes += d.size, Touch(a);
  return d.size;
}
void Timers(A& a) {
  if (a.state == kClosed) return;
  for (uint32_t size; a.owed > 0 && a.queued < 256 << 10 && (size = Send(a));) a.owed -= size;
  if (a.withholds)
    for (uint32_t size; a.owed > 0 && (size = Send(a));) a.owed -= size;
  if (!withhold) a.withholds = false;
  if (a.state == kUp && now >= a.beat) {
    const bool first = now - a.beat < 0.5 && !a.acked;
    a.beat = now + 5 + Uniform() * 5;
    Emit(a, Chunk(4, 0, S("\0\1\0\10beat", 8)), kGateway[!a.path]);
  }
  if (now < a.timer || (a.state == kUp && !a.sent)) return;
  a.rto = std::min(2 * a.rto, rto_max), a.timer = now + a.rto;
  if (++a.tries % 2 == 0 || (a.tries > 2 && rnd() % 2)) a.path ^= 1;
  if (a.withholds) a.tries = std::min(a.tries, 2);
  if (a.state >= kUp) {
    most_tries = std::max<double>(most_tries, a.tries);
    if (a.tries == 11 && ++count["gave_up"] < 20)
      fprintf(stderr, "GAVE UP %lx port %d state %d path %d sent %ld peer_closes %d\n", a.key(), a.port, a.state,
              a.path, a.sent, a.peer_closes);
  }
  if (a.state != kUp) return Emit(a, a.control);
  for (long i = 0; i < a.sent; ++i) Lose(a, a.out[i]);
  if (!a.withholds) a.ssthresh = std::max<long>(a.cwnd / 2, 5840), a.cwnd = 1460;
  Touch(a);
}
int main(int, char** argv) {
  hosts = atoi(argv[1]), streams = atoi(argv[2]), first_host = 0x0a400001 + atoi(argv[3]), next_port.resize(hosts);
  const bool raw = getenv("OVER_IP");
  fd = raw ? socket(AF_INET, SOCK_RAW, IPPROTO_SCTP) : socket(AF_INET, SOCK_DGRAM, 0);
  int on = 1, room = 64 << 20;
  setsockopt(fd, IPPROTO_IP, IP_PKTINFO, &on, 4), setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &room, 4),
      setsockopt(fd, SOL_SOCKET, SO_SNDBUFFORCE, &room, 4);
  sockaddr_in self{AF_INET, htons(9899)};
  if (!raw && bind(fd, (sockaddr*)&self, sizeof self)) return 2;
  static mmsghdr m[64];
  static iovec v[64];
  static sockaddr_in from[64];
  alignas(8) static char data[64][2048], c[64][64];
  size_t hand = 0;
  double credit = 0, close_credit = 0, abort_credit = 0, was_reading = 1, timer_credit = 0;
  for (double before = Now();; before = now) {
    pollfd fds[] = {{fd, POLLIN}, {0, POLLIN}};
    timespec nap{0, dirty.empty() ? 500'000 : 0};
    ppoll(fds, 2, &nap, nullptr);
    now = Now();
    count["own_pause"] = std::max(count["own_pause"], now - before);
    bool told = false;
    if (fds[1].revents)
      ReadCommands([&] {
        told = true;
        double owed = 0, queued = 0, oldest = 0;
        for (A& a : all)
          if (a.state == kUp) {
            owed += std::max(a.owed, 0.0), queued += a.queued;
            if (a.sent) oldest = std::max(oldest, now - a.progress);
          }
        count["owed"] = owed, count["queued"] = queued, stall = std::max(stall, oldest);
      });
    if (told) stall = most_tries = count["own_pause"] = 0;
    if (burst) {
      for (A& a : all) a.owed = std::max(burst, 0.0);
      burst = 0;
    }
    if (std::exchange(was_reading, reading) < reading)
      for (A& a : all) a.unread = 0, a.sack = true, Touch(a);
    for (int round = 0, n = 64; round < 64 && n == 64; ++round) {
      for (int i = 0; i < 64; ++i)
        v[i] = {data[i], 2048}, m[i].msg_hdr = {&from[i], sizeof from[i], &v[i], 1, c[i], 64};
      n = recvmmsg(fd, m, 64, MSG_DONTWAIT, nullptr);
      for (int i = 0; i < n; ++i)
        OnPacket(data[i] + 20 * raw, m[i].msg_len - 20 * raw, ntohl(from[i].sin_addr.s_addr),
                 ntohl(((in_pktinfo*)CMSG_DATA(CMSG_FIRSTHDR(&m[i].msg_hdr)))->ipi_addr.s_addr));
    }
    for (size_t n = closed.size(); n && opening < at_once && up + opening < want; --n)
      Dial(*closed.front()), closed.pop_front();
    while (all.size() < want && opening < at_once) {
      A& a = all.emplace_back();
      a.ip = first_host + (all.size() - 1) % hosts, Dial(a);
    }
    if (all.empty()) continue;
    if (std::exchange(set["restart"], 0))
      for (A& a : all)
        if (a.state == kUp) End(a, "restarts"), closed.pop_back(), Dial(a, a.port);
    for (credit = std::min(credit + (now - before) * rate, rate / 10 + 1); credit >= 1; --credit)
      Send(all[hot && Uniform() < hot ? 0 : rnd() % all.size()]);
    for (close_credit += (now - before) * closes; close_credit >= 1; --close_credit)
      if (A& a = all[rnd() % all.size()]; a.state == kUp) a.closing = true, Touch(a);
    for (abort_credit += (now - before) * aborts; abort_credit >= 1; --abort_credit)
      if (A& a = all[rnd() % all.size()]; a.state == kUp) Emit(a, Chunk(6, 0, "")), End(a, "own_aborts");
    for (timer_credit += std::min(1.0, (now - before) / std::max(0.02, all.size() / 5e5)) * all.size();
         timer_credit >= 1; --timer_credit)
      Timers(all[hand++ % all.size()]);
    static std::deque<A*> line;
    for (A* a : std::exchange(dirty, {})) line.push_back(a);
    while (!line.empty() && Now() < now + 0.01)
      for (int k = 0; k < 8 && !line.empty(); ++k) Serve(*line.front()), line.pop_front();
    if (!line.empty()) dirty.insert(dirty.begin(), line.begin(), line.end()), line.clear();
    Flush();
  }
}
