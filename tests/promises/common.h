// Shared by the peer, the application, the capture and the checker: the log format and the test messages.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <string>

enum Type : uint8_t {
  kSend = 1,  // id, aux = when due, len, hash, stream
  kReceive,   // the same; flags are the library's
  kDial,
  kUp,
  kDown,        // aux = 0 if graceful, else why; flags are the library's
  kSendFailed,  // id; flags are the library's
  kAccepted,    // id = the last message accepted, or for twins the last commit
  kResumed,     // len = the new tenure; id and aux = the tenure and commit of the checkpoint; hash = generation;
                // stream = seat
  kDeposed,
  kLost,
  kCommit,         // aux = its number; written before the call
  kCommitRefused,  // the call before had no effect
  kWireData,       // aux = tag << 32 | TSN; id, if it begins a message
  kWireAck,        // aux = tag << 32 | cumulative TSN; len = window
  kWireGap,        // id = first << 32 | last TSN
  kWireOther,      // stream = chunk type; id = initiate tag; len = error cause
  kInherited,      // a worker's association; id and aux = the tenure and commit of its checkpoint
  kSpooled,        // name = the lineage; id and aux as for kResumed; flags are the library's
  kSpoolEnd,       // aux = the library's status
  kDialFailed,     // aux = the gateway's answer
  kOpening,        // an ASP Up or its answer has come
  kEffect,         // a socket program has written to a file; time = when it began to
  kTableWrong,     // a relay's copy of the table; id and aux = the tenure and commit of the stamp
  kRuleBroken,     // aux = the Rule; id = the association
  kSpoolReleased,  // all that was read of the spool
  kExitedInOrder,  // its last commit is accepted, and the process exits
  kCommitSeen,     // in the table; id and aux = its tenure and number
  kWriteSeen,      // likewise, of the contested key `stream`
};
enum Rule : uint8_t {
  kEventWithoutUp,
  kUpTwice,
  kSequenceGoesBack,
  kGenerationGoesBack,
  kAcceptedGoesBack,
  kEventWhileNotOwner,
  kEventOfAnotherShare,
  kWritableNeverCame,
  kSoundRequestRefused,
};
inline const char* const kRuleNames[] = {"up_missing_before_event", "up_twice_in_tenure",  "sequence_goes_back",
                                         "generation_goes_back",    "accepted_goes_back",  "event_while_not_owner",
                                         "event_of_another_share",  "writable_never_came", "sound_request_refused"};
enum Ending { kVanished, kCrashed, kStopped };  // of a socket program
// The flags of its kSend, whose name is what it answers, and whose aux is when it returned.
enum SendResult { kSendAccepted = 1, kSendRefused = 2 };
constexpr uint32_t kM3ua = 3;
constexpr std::string_view kAspUp{"\1\0\3\1\0\0\0\10", 8}, kAspUpAck{"\1\0\3\4\0\0\0\10", 8};
// The library's flags, and one more. An event from a spool also bears that spool's kLate and kExact.
enum EventFlag : uint8_t {
  kMaybeSeen = 1,
  kLate = 2,
  kNeverSent = 4,
  kInboundMayBeMissing = 8,
  kSendsMayBeMissing = 16,
  kFresh = 32,
  kNeedsNoCommit = 32,  // of a kSendFailed, whose sequence was zero
  kExact = 64,
  kFromSpool = 128
};
constexpr uint16_t kUnordered = 0x8000;  // in Record::stream
enum WireFlag : uint8_t { kLast = 1, kFirst = 2, kReflected = 1, kAddressB = 32, kFromGateway = 64, kFromB = 128 };

struct Record {
  uint64_t time, id, aux;
  uint32_t conn, len, hash;  // conn = peer's number << 16 | its port, which is new for every dial
  uint16_t stream;
  uint8_t flags, type;
  uint64_t name;  // 16 bits for the lineage, and 48 for the rest of the message's name
};

// The runner's knobs, in a file that everybody maps. The order is that of KNOBS in rig.py.
struct Control {
  volatile int64_t load, app_deaf, app_slow_us, peer_deaf, burst_count, burst_bytes, abort_count, plant, tenures,
      clock[2], connects, burst_size, burst_peer;
};

// The last byte of the hostile peer's address. What it sends and gets is in no record.
constexpr uint32_t kHostile = 200;
constexpr int kStreams = 16, kSctpPort = 2905, kUdpPort = 9899, kChurnPorts = 30000, kConnectPorts = 50000,
              kMaxSize = 64000;

inline uint64_t Now() {
  timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000ull + t.tv_nsec;
}

inline char** arguments;
inline std::string Option(const std::string& key, const char* otherwise = "") {
  for (char** a = arguments; *a; ++a)
    if (std::string(*a).starts_with(key + "=")) return *a + key.size() + 1;
  return otherwise;
}
inline double Number(const std::string& key) { return atof(Option(key, "0").c_str()); }

inline void* Map(const std::string& path, size_t size) {
  int fd = open(path.c_str(), O_RDWR | O_CREAT, 0644);
  void* p = fd < 0 || ftruncate(fd, size) ? MAP_FAILED : mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (p == MAP_FAILED) perror(path.c_str()), exit(2);
  return p;
}

// A sparse mapped file, so that SIGKILL loses no record. Record 0 has the count in `id`, and dropped packets in `aux`.
struct Log {
  Record* records;
  explicit Log(const std::string& path) : records(static_cast<Record*>(Map(path, 16ull << 30))) {}
  void Add(Record r) {
    if (!r.time) r.time = Now();
    records[records[0].id + 1] = r;
    __atomic_store_n(&records[0].id, records[0].id + 1, __ATOMIC_RELEASE);
  }
  void Retract() { --records[0].id; }
  const Record* begin() const { return records + 1; }
  const Record* end() const { return records + 1 + records[0].id; }
};

inline uint32_t Hash(const void* data, size_t size, uint32_t seed) {
  uint64_t h = seed + size;
  for (size_t i = 0; i < size; i += 8) {
    uint64_t word = 0;
    memcpy(&word, static_cast<const char*>(data) + i, size - i < 8 ? size - i : 8);
    h = (h ^ word) * 0x9e3779b97f4a7c15ull, h ^= h >> 29;
  }
  return h ^ h >> 32;
}

// The top 16 bits of a Record::name.
inline uint16_t TagOfLineage(uint64_t lineage) { return Hash(&lineage, 8, 0) | 1; }

// A message is its id, the time when it was due, and noise. Its hash covers the payload protocol identifier too.
// Those of S1AP and NGAP are left out, since the pair shuts such associations down while no application runs.
inline uint32_t Protocol(uint64_t id) {
  const uint32_t protocol = 3 + id % 60;
  return protocol == 18 || protocol == 60 ? protocol + 100 : protocol;
}
inline std::string MakeMessage(uint64_t id, uint64_t due, size_t size) {
  std::string m(size + 8, 0);
  for (uint64_t i = 0, x = id; i < size; i += 8) {
    x = x * 6364136223846793005ull + 1442695040888963407ull;
    memcpy(&m[i], i == 0 ? &id : i == 8 ? &due : &x, 8);
  }
  m.resize(size);
  return m;
}
inline Record Describe(Type type, uint32_t conn, uint16_t stream, uint32_t protocol, const void* data, size_t size) {
  Record r{.conn = conn, .len = uint32_t(size), .hash = Hash(data, size, protocol), .stream = stream, .type = type};
  if (size >= 16) memcpy(&r.id, data, 8), memcpy(&r.aux, static_cast<const char*>(data) + 8, 8);
  return r;
}

inline size_t DrawSize() {
  const double u = drand48();
  auto between = [](int low, int high) { return size_t(low + lrand48() % (high - low + 1)); };
  static const long fixed = Number("size");
  if (fixed > 0) return fixed;
  if (fixed < 0 && u > .999) return u > .9999 ? 1 << 20 : between(kMaxSize, 1 << 20);
  return u < .8     ? 250
         : u < .9   ? between(16, 200)
         : u < .98  ? between(400, 1460)
         : u < .998 ? between(1461, 8000)
                    : between(8000, kMaxSize);
}
inline uint16_t DrawUnordered() {
  static const double share = Number("unordered");
  return drand48() < share ? kUnordered : 0;
}
inline size_t DrawZipf(size_t n) { return size_t(pow(n + 1, drand48())) - 1; }
inline uint64_t DrawGap(double rate) { return -log(1 - drand48()) / rate * 1e9; }
inline bool Spared(uint32_t conn) { return (conn & 0xffff) % 10 == 9 && drand48() < .99; }  // a tenth are nearly idle
