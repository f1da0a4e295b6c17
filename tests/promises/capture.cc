// Logs every SCTP chunk on the cables between the gateways' switches and the peers': one for each signaling network.
//   capture log= interface= [second= | shared_address= a= b=]
#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>

#include "common.h"

namespace {

uint32_t Get16(const uint8_t* p) { return p[0] << 8 | p[1]; }
uint32_t Get32(const uint8_t* p) { return Get16(p) << 16 | Get16(p + 2); }

void AddChunks(Log& out, const uint8_t* sctp, const uint8_t* end, uint32_t conn, uint8_t source, uint64_t time) {
  for (const uint8_t* c = sctp + 12; c + 4 <= end && Get16(c + 2) >= 4; c += (Get16(c + 2) + 3) & ~3) {
    const uint32_t length = Get16(c + 2);
    Record r{.time = time,
             .aux = uint64_t(Get32(sctp + 4)) << 32,
             .conn = conn,
             .stream = c[0],
             .flags = uint8_t(source | (c[1] & 3)),
             .type = kWireOther};
    if (c[0] == 0) {
      r.type = kWireData, r.aux |= Get32(c + 4), r.len = length - 16, r.stream = Get16(c + 8);
      r.hash = Hash(c + 8, length - 8, c[1] & 7);
      if (c[1] & kFirst && r.len >= 8) memcpy(&r.id, c + 16, 8);
    } else if (c[0] == 3 || c[0] == 7) {  // SACK or SHUTDOWN
      r.type = kWireAck, r.aux |= Get32(c + 4), r.len = c[0] == 3 ? Get32(c + 8) : 0;
    } else if (c[0] == 1 || c[0] == 2) {
      r.id = Get32(c + 4);
    } else if (length >= 8 && (c[0] == 6 || c[0] == 9)) {
      r.len = Get16(c + 4);
    }
    out.Add(r);
    for (uint32_t i = 0; c[0] == 3 && i < Get16(c + 12); ++i) {
      r.type = kWireGap,
      r.id = uint64_t(Get32(c + 4) + Get16(c + 16 + 4 * i)) << 32 | uint32_t(Get32(c + 4) + Get16(c + 18 + 4 * i));
      out.Add(r);
    }
  }
}

void Parse(Log& out, const uint8_t* frame, size_t size, uint64_t time) {
  const uint8_t *ip = frame + 14, *end = ip + Get16(ip + 2), *sctp = ip + (ip[0] & 15) * 4;
  if (size < 50 || Get16(frame + 12) != 0x800) return;
  if (ip[9] == IPPROTO_UDP)
    sctp += 8;
  else if (ip[9] != 132)
    return;
  if (end > frame + size || Get16(ip + 6) & 0x3fff) return void(++out.records[0].aux);  // cut short, or a fragment
  const bool from_gateway = ip[14] == 0;                                                // gateways are 10.N.0.x
  if (from_gateway && ip[18] == 0) return;  // They probe each other, and a switch may flood that.
  const uint32_t peers_port = Get16(sctp + 2 * from_gateway), gateways_port = Get16(sctp + 2 * !from_gateway);
  if (gateways_port == 9 && sctp[12] == (from_gateway ? 8 : 14)) return;  // the stateless probe, and its answer
  const uint32_t conn = ip[from_gateway ? 19 : 15] << 16 | (peers_port == kSctpPort ? gateways_port : peers_port);
  if (conn >> 16 == kHostile) return;
  const bool forwarded = ip[8] >= 135;  // by the standby, for the primary
  const uint8_t machine = from_gateway ? kFromGateway | ((frame[11] == 2) != forwarded ? kFromB : 0) : 0;  // by its MAC
  const uint8_t source = machine | (ip[from_gateway ? 15 : 19] == 2 ? kAddressB : 0);
  AddChunks(out, sctp, end, conn, source, time);
}

// On the peers' own machine, whose interface carries other traffic too, and need not be an Ethernet.
void ParseAtPeers(Log& out, const uint8_t* ip, size_t size, uint64_t time) {
  static const uint32_t a = ntohl(inet_addr(Option("a").c_str())), b = ntohl(inet_addr(Option("b").c_str()));
  if (size < 44 || ip[0] >> 4 != 4 || ip[9] != IPPROTO_UDP || Get16(ip + 6) & 0x1fff) return;
  const uint8_t *udp = ip + (ip[0] & 15) * 4, *sctp = udp + 8, *end = ip + Get16(ip + 2);
  const bool from_gateway = Get32(ip + 12) == a || Get32(ip + 12) == b;
  const uint32_t gateway = Get32(ip + (from_gateway ? 12 : 16));
  if ((gateway != a && gateway != b) || Get16(udp + 2 * !from_gateway) != kUdpPort) return;
  // It is cut short, a fragment, or several packets that the interface has joined.
  if (end > ip + size || Get16(ip + 6) & 0x2000 || (from_gateway && size > ETH_DATA_LEN))
    return void(++out.records[0].aux);
  const int peer = Get16(sctp + 2 * !from_gateway) - kSharedAddressPorts;
  if (peer < 0) return;  // the stateless probe, and its answer
  const uint8_t source = (from_gateway ? kFromGateway : 0) | (gateway == b ? kAddressB : 0);
  AddChunks(out, sctp, end, peer << 16 | Get16(sctp + 2 * from_gateway), source, time);
}

}  // namespace

int main(int, char** argv) {
  arguments = argv;
  Log out(Option("log"));
  const int fd = socket(AF_PACKET, SOCK_RAW, 0), version = TPACKET_V3;
  const tpacket_req3 ring{.tp_block_size = 1 << 18,
                          .tp_block_nr = 1024,
                          .tp_frame_size = 2048,
                          .tp_frame_nr = 128 * 1024,
                          .tp_retire_blk_tov = 20};
  const uint32_t first = if_nametoindex(Option("interface").c_str()), second = if_nametoindex(Option("second").c_str());
  // One ring takes both cables, so that their frames stay in order.
  sock_filter either[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, uint32_t(SKF_AD_OFF + SKF_AD_IFINDEX)),
                          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, first, 1, 0),
                          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, second, 0, 1), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
                          BPF_STMT(BPF_RET | BPF_K, 0)};
  const sock_fprog filter{std::size(either), either};
  const sockaddr_ll where{
      .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = second ? 0 : int(first)};
  if (setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) ||
      setsockopt(fd, SOL_PACKET, PACKET_VERSION, &version, sizeof version) ||
      setsockopt(fd, SOL_PACKET, PACKET_RX_RING, &ring, sizeof ring) || bind(fd, (const sockaddr*)&where, sizeof where))
    return perror("capture"), 2;
  auto* blocks = static_cast<uint8_t*>(
      mmap(nullptr, size_t(ring.tp_block_size) * ring.tp_block_nr, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
  puts("listening"), fflush(stdout);
  for (size_t n = 0;; n = (n + 1) % ring.tp_block_nr) {
    uint8_t* block = blocks + n * ring.tp_block_size;
    tpacket_hdr_v1& header = reinterpret_cast<tpacket_block_desc*>(block)->hdr.bh1;
    while (!(__atomic_load_n(&header.block_status, __ATOMIC_ACQUIRE) & TP_STATUS_USER)) usleep(5000);
    timespec wall;  // the kernel stamps packets by a clock that may be stepped or slewed
    clock_gettime(CLOCK_REALTIME, &wall);
    const uint64_t offset = wall.tv_sec * 1000000000ull + wall.tv_nsec - Now();
    uint8_t* at = block + header.offset_to_first_pkt;
    for (uint32_t i = 0; i < header.num_pkts; ++i) {
      const auto* packet = reinterpret_cast<tpacket3_hdr*>(at);
      const uint64_t time = packet->tp_sec * 1000000000ull + packet->tp_nsec - offset;
      if (PeersShareAnAddress())
        ParseAtPeers(out, at + packet->tp_net, packet->tp_snaplen - (packet->tp_net - packet->tp_mac), time);
      else
        Parse(out, at + packet->tp_mac, packet->tp_snaplen, time);
      at += packet->tp_next_offset;
    }
    __atomic_store_n(&header.block_status, TP_STATUS_KERNEL, __ATOMIC_RELEASE);
    tpacket_stats_v3 statistics;
    socklen_t size = sizeof statistics;
    if (!getsockopt(fd, SOL_PACKET, PACKET_STATISTICS, &statistics, &size)) out.records[0].aux += statistics.tp_drops;
  }
}
