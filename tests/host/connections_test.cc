#include "host/streams/connections.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/un.h>

#include "lingering.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

struct End : Connections::Observer {
  End(const Config& config, EventLoop& loop, EventLog& log, unsigned threads = 2)
      : pool(threads), connections(pool, loop, log, *this) {
    EXPECT_EQ(connections.acceptor().Start(config), absl::OkStatus());
  }
  void OnOpened(Party, ConnectionId id, std::string who) override {
    opened = id;
    ++times_opened;
    identity = who;
  }
  void OnBytes(Party, ConnectionId, ByteView bytes) override { Append(received, bytes); }
  void OnClosed(Party, ConnectionId id) override { closed = id; }
  bool WantsRequests() const override { return wants_requests; }

  Instant Flush(Party party) {
    const Instant deadline = connections.Flush(party);
    return std::min(deadline, pool.Dispatch(Now()));
  }

  Pool pool;
  Connections connections;
  std::optional<ConnectionId> opened, closed;
  size_t times_opened = 0;
  std::string identity;
  Bytes received;
  bool wants_requests = true;
};

class ConnectionsTest : public LoopbackPair {
 protected:
  static FileDescriptor Connect(const SocketAddress& to, std::optional<IpAddress> from = std::nullopt) {
    FileDescriptor connected(socket(AF_INET, SOCK_STREAM, 0));
    if (from) {
      const SocketAddress source(*from, 0);
      EXPECT_EQ(bind(connected.get(), source.raw(), source.size()), 0);
    }
    EXPECT_EQ(connect(connected.get(), to.raw(), to.size()), 0);
    return connected;
  }

  static FileDescriptor ConnectLocally(const Config& gateway) {
    FileDescriptor connected(socket(AF_UNIX, SOCK_STREAM, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    gateway.application_socket().string().copy(address.sun_path, sizeof address.sun_path - 1);
    EXPECT_EQ(connect(connected.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    return connected;
  }

  // Returns the application's socket, or none if it was refused.
  FileDescriptor Attach(const Config& gateway, const std::string& name, const Key& key) {
    FileDescriptor connected = Connect({gateway.self().management, gateway.ports.application});
    const auto context = TlsContext::ForClient(name, key);
    const bool admitted = context->NewSession(connected.get())->Handshake() == TlsSession::Progress::kDone;
    return admitted ? std::move(connected) : FileDescriptor();
  }

  // It has not yet begun its handshake when many others connect, each from what `source` gives.
  bool OutlastsFlood(const SocketAddress& to, const IpAddress& from, const std::function<IpAddress(int)>& source) {
    const FileDescriptor slow = Connect(to, from);
    std::vector<FileDescriptor> flood;
    for (int number = 0; number < 100; ++number) flood.push_back(Connect(to, source(number)));
    EXPECT_TRUE(RunUntil([&] { return IsClosed(flood[10]); }));
    return !IsClosed(slow);
  }
  static bool IsClosed(const FileDescriptor& socket) {
    char byte = 0;
    return recv(socket.get(), &byte, 1, MSG_DONTWAIT) == 0;
  }

  void ExpectLinkRefused(const Config& dialler, std::string_view reason) {
    End a(dialler, loop_, log_), b(ConfigOf(Side::kB), loop_, log_);
    const ConnectionId id = a.connections.OpenLink(pair::Network::kLink);
    ASSERT_TRUE(RunUntil([&] { return a.closed == id && log_.Has(reason); }));
    EXPECT_FALSE(a.opened || b.opened);
  }
};

TEST_F(ConnectionsTest, ApplicationThatYieldsIsReadOnceInATurnAndCountsAsBehind) {
  Config config = ConfigOf(Side::kA);
  End gateway(config, loop_, log_);
  const FileDescriptor application = ConnectLocally(config);
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  const Bytes sends(3 * Stream::Scratch::kMaxRead + 1);
  ASSERT_EQ(write(application.get(), sends.data(), sends.size()), std::ssize(sends));

  const auto turn = [&](bool yield) {
    gateway.connections.SetPace(
        {.requests = yield ? flow::Pace::Requests::kOneReadInTurn : flow::Pace::Requests::kAll});
    loop_.Wait(Now() + 1s, Urgency::kLoad);
    loop_.Dispatch(10s);
    return gateway.connections.Behind(Party::kApplication, Now() + 1ms);
  };
  EXPECT_GE(turn(true), 1ms);
  EXPECT_EQ(gateway.received.size(), Stream::Scratch::kMaxRead);
  EXPECT_EQ(turn(false), 0ms);
  EXPECT_EQ(gateway.received.size(), sends.size());
}

TEST_F(ConnectionsTest, LinkCarriesABacklogWholeAndInOrder) {
  End a(ConfigOf(Side::kA), loop_, log_, /*threads=*/1), b(ConfigOf(Side::kB), loop_, log_);
  const ConnectionId id = a.connections.OpenLink(pair::Network::kManagement);
  ASSERT_TRUE(RunUntil([&] { return a.opened == id && b.opened; }));
  Bytes sent;
  for (size_t size = 1; size < 4 * kMiB; size = size * 3 + 1) {
    const Bytes piece(size, static_cast<uint8_t>(size));
    a.connections.Send(id, piece);
    Append(sent, piece);
  }
  EXPECT_EQ(a.connections.Backlog(id), sent.size());
  ASSERT_TRUE(RunUntil([&] {
    for (End* end : {&a, &b}) end->Flush(Party::kMate);
    return b.received.size() >= sent.size();
  }));
  EXPECT_TRUE(b.received == sent);
  EXPECT_EQ(a.connections.Backlog(id), 0);
}

TEST_F(ConnectionsTest, BulkThatIsWrittenElsewhereWhileTheLoopReadsArrivesWholeAndInOrder) {
  End a(ConfigOf(Side::kA), loop_, log_), b(ConfigOf(Side::kB), loop_, log_);
  const ConnectionId id = a.connections.OpenLink(pair::Network::kLink);
  ASSERT_TRUE(RunUntil([&] { return a.opened && b.opened; }));
  Bytes sent;
  ASSERT_TRUE(RunUntil([&] {
    if (sent.size() < 16 * kMiB) {
      const Bytes piece(sent.size() % 3 == 0 ? 300'001 : 50, static_cast<uint8_t>(sent.size()));
      a.connections.Send(id, piece);
      b.connections.Send(*b.opened, piece);
      Append(sent, piece);
    }
    for (End* end : {&a, &b}) end->Flush(Party::kMate);
    return sent.size() >= 16 * kMiB && a.received.size() == sent.size() && b.received.size() == sent.size();
  }));
  EXPECT_TRUE(a.received == sent && b.received == sent);
}

TEST_F(ConnectionsTest, BulkFlowsToAnApplicationWithoutFurtherTurns) {
  const Config config = ConfigOf(Side::kA);
  End gateway(config, loop_, log_);
  const FileDescriptor application = ConnectLocally(config);
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  Bytes bulk(32 * kMiB);
  gateway.connections.Send(*gateway.opened, bulk);
  gateway.Flush(Party::kApplication);
  const timeval timeout = {.tv_sec = 5};
  setsockopt(application.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  EXPECT_EQ(recv(application.get(), bulk.data(), bulk.size(), MSG_WAITALL), std::ssize(bulk));
}

TEST_F(ConnectionsTest, BulkFlowsOverTheLinkWithNoTurnsButThoseThatItAsksFor) {
  End a(ConfigOf(Side::kA), loop_, log_), b(ConfigOf(Side::kB), loop_, log_);
  const ConnectionId id = a.connections.OpenLink(pair::Network::kLink);
  ASSERT_TRUE(RunUntil([&] { return a.opened && b.opened; }));
  a.connections.Send(id, Bytes(32 * kMiB));
  for (const Instant limit = Now() + 5s; b.received.size() < 32 * kMiB && Now() < limit; loop_.Dispatch()) {
    loop_.Wait(std::min({a.Flush(Party::kMate), b.Flush(Party::kMate), limit}), Urgency::kControl);
  }
  EXPECT_EQ(b.received.size(), 32 * kMiB);
}

TEST_F(ConnectionsTest, ApplicationThatIsHeldBackIsStillReadALittleNowAndThen) {
  const Config config = ConfigOf(Side::kA);
  End gateway(config, loop_, log_);
  const FileDescriptor application = ConnectLocally(config);
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  gateway.wants_requests = false;
  const Bytes sends(3 * Stream::Scratch::kMaxRead);
  const Instant written_at = Now();
  ASSERT_EQ(write(application.get(), sends.data(), sends.size()), std::ssize(sends));
  ASSERT_TRUE(RunUntil([&] { return gateway.received.size() == sends.size(); }));
  EXPECT_GE(Now() - written_at, 40ms);
}

TEST_F(ConnectionsTest, ApplicationIsHeldToItsRationAndLosesNothingThoughItWritesNoMore) {
  const Config config = ConfigOf(Side::kA);
  End gateway(config, loop_, log_);
  const FileDescriptor application = ConnectLocally(config);
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  gateway.wants_requests = false;
  gateway.connections.SetPace({.request_ration = 1000});
  Bytes sends(5500);
  for (size_t index = 0; index < sends.size(); ++index) sends[index] = static_cast<uint8_t>(index % 251);
  const Instant written_at = Now();
  ASSERT_EQ(write(application.get(), sends.data(), sends.size()), std::ssize(sends));
  ASSERT_TRUE(RunUntil([&] {
    gateway.Flush(Party::kApplication);
    return gateway.received.size() == sends.size();
  }));
  EXPECT_GE(Now() - written_at, 5 * flow::Pace::kNowAndThen);
  EXPECT_TRUE(std::ranges::equal(gateway.received, sends));
}

TEST_F(ConnectionsTest, GoodbyeFollowsAWriteThatIsUnderWay) {
  End a(ConfigOf(Side::kA), loop_, log_), b(ConfigOf(Side::kB), loop_, log_);
  const ConnectionId id = a.connections.OpenLink(pair::Network::kLink);
  ASSERT_TRUE(RunUntil([&] { return a.opened && b.opened; }));
  constexpr size_t kBulk = 200 * kKiB;  // which the sockets of the loopback interface hold
  a.connections.Send(id, Bytes(kBulk));
  a.Flush(Party::kMate);
  a.connections.Send(id, AsBytes("bye"));
  a.connections.Close(id);
  for (Instant again = kLongAgo; again != kNever;) again = a.Flush(Party::kMate);
  ASSERT_TRUE(RunUntil([&] { return b.closed == b.opened; }));
  EXPECT_EQ(b.received.size(), kBulk + 3);
}

TEST_F(ConnectionsTest, CloseWritesTheLastBytesAndTellsOnlyTheOtherEnd) {
  End a(ConfigOf(Side::kA), loop_, log_), b(ConfigOf(Side::kB), loop_, log_);
  const ConnectionId id = a.connections.OpenLink(pair::Network::kLink);
  ASSERT_TRUE(RunUntil([&] { return a.opened && b.opened; }));
  a.connections.Send(id, AsBytes("bye"));
  a.connections.Close(id);
  a.connections.Send(id, AsBytes("too late"));
  a.Flush(Party::kMate);
  ASSERT_TRUE(RunUntil([&] { return b.closed == b.opened; }));
  EXPECT_EQ(b.received, Bytes({'b', 'y', 'e'}));
  EXPECT_FALSE(a.closed);
}

TEST_F(ConnectionsTest, NeitherEndOfTheLinkIsLeftToBbr) {
  End a(ConfigOf(Side::kA), loop_, log_), b(ConfigOf(Side::kB), loop_, log_);
  a.connections.OpenLink(pair::Network::kLink);
  ASSERT_TRUE(RunUntil([&] { return a.opened && b.opened; }));
  int ends = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    SocketAddress other;
    socklen_t size = other.size();
    if (getpeername(descriptor, other.raw(), &size) != 0 || other.family() != AF_INET) continue;
    std::array<char, 17> control{};  // A datagram socket has none.
    size = control.size() - 1;
    getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, control.data(), &size);
    ends += control.data() == std::string("cubic") || control.data() == std::string("reno");
  }
  EXPECT_EQ(ends, 2);
}

TEST_F(ConnectionsTest, DialToNobodyIsReportedClosed) {
  End a(ConfigOf(Side::kA), loop_, log_);
  const ConnectionId id = a.connections.OpenLink(pair::Network::kLink);
  EXPECT_TRUE(RunUntil([&] { return a.closed == id; }));
}

TEST_F(ConnectionsTest, AnotherPairsNodeIsRefusedByName) {
  Config other = ConfigOf(Side::kA);
  other.pair = "other";
  ExpectLinkRefused(other, R"(it calls itself "hitless link, pair other, node a")");
}

TEST_F(ConnectionsTest, NodeWithTheWrongKeyIsRefused) {
  Config impostor = ConfigOf(Side::kA);
  impostor.key.bytes[0] = 1;
  ExpectLinkRefused(impostor, "it has the wrong key");
}

TEST_F(ConnectionsTest, SilentStrangersDoNotKeepTheMateOut) {
  const Config config = ConfigOf(Side::kB);
  End a(ConfigOf(Side::kA), loop_, log_), b(config, loop_, log_);
  std::vector<FileDescriptor> strangers;
  while (strangers.size() < 200) strangers.push_back(Connect({*config.self().link, config.ports.link}));
  a.connections.OpenLink(pair::Network::kLink);
  EXPECT_TRUE(RunUntil([&] { return a.opened && b.opened; }));
  EXPECT_TRUE(log_.Has("too many others were waiting"));
}

TEST_F(ConnectionsTest, FloodDoesNotPushOutTheHandshakeOfADistantMateOrApplication) {
  const Config config = ConfigOf(Side::kB);
  End b(config, loop_, log_);
  EXPECT_TRUE(OutlastsFlood({*config.self().link, config.ports.link}, *config.mate().link,
                            [](int number) { return Address(100 + number); }));
  EXPECT_TRUE(OutlastsFlood({config.self().management, config.ports.application}, Address(50),
                            [](int) { return Address(51); }));
}

TEST_F(ConnectionsTest, OneApplicationLeavesConnectionsForAnother) {
  Config config = ConfigOf(Side::kA);
  config.applications = {{"echo", Key{{1}}}, {"hoarder", Key{{2}}}};
  End gateway(config, loop_, log_);
  std::vector<FileDescriptor> hoard;
  while (!log_.Has("connections are open already")) {
    hoard.push_back(Attach(config, "hoarder", Key{{2}}));
    ASSERT_TRUE(RunUntil([&] { return gateway.times_opened == hoard.size() || log_.Has("open already"); }));
  }
  const FileDescriptor application = Attach(config, "echo", Key{{1}});
  EXPECT_TRUE(RunUntil([&] { return gateway.identity == "echo"; }));
}

TEST_F(ConnectionsTest, ReplacedKeyLosesItsConnectionAndNoOtherDoes) {
  Config config = ConfigOf(Side::kA);
  config.applications = {{"echo", Key{{1}}}, {"other", Key{{2}}}};
  End gateway(config, loop_, log_);
  const FileDescriptor replaced = Attach(config, "echo", Key{{1}});
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  const ConnectionId first = *gateway.opened;
  const FileDescriptor other = Attach(config, "other", Key{{2}}), local = ConnectLocally(config);
  ASSERT_TRUE(RunUntil([&] { return gateway.times_opened == 3; }));
  config.applications[0].key = Key{{3}};
  ASSERT_TRUE(gateway.connections.acceptor().SetApplications(config).ok());
  ASSERT_TRUE(RunUntil([&] { return gateway.closed.has_value(); }));
  EXPECT_EQ(gateway.closed, first);
}

TEST_F(ConnectionsTest, LocalUserIsOnlyTheApplicationThatNamesIt) {
  Config config = ConfigOf(Side::kA);
  config.applications = {{.name = "echo", .user = std::to_string(geteuid())}, {.name = "other"}};
  End gateway(config, loop_, log_);
  const FileDescriptor application = ConnectLocally(config);
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  EXPECT_EQ(gateway.identity, "echo");
  EXPECT_EQ(Credentials::Of(config).value()->IdentityOf(geteuid() + 1), std::nullopt);
}

TEST_F(ConnectionsTest, LocalApplicationsLingeringSocketsDoNotHangTheLoop) {
  Config config = ConfigOf(Side::kA);
  End gateway(config, loop_, log_, /*threads=*/1);
  const FileDescriptor application = ConnectLocally(config);
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  Lingering lingering;
  lingering.SendOver(application);  // One is read,
  lingering.SendOver(application);  // and one is still waiting when the connection is closed.
  const Instant began = Now();
  EXPECT_TRUE(RunUntil([&] { return gateway.closed.has_value(); }));
  EXPECT_LT(Now() - began, Lingering::kWait / 2);
}

// A FUSE server can make close() wait for ever. Any close() drops its process's locks on that file, and so shows here.
TEST_F(ConnectionsTest, LocalApplicationsEnclosedFileIsNeverClosedByTheLoop) {
  Config config = ConfigOf(Side::kA);
  End gateway(config, loop_, log_, /*threads=*/1);
  const FileDescriptor application = ConnectLocally(config);
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  const FileDescriptor file(memfd_create("enclosed", 0));
  struct flock lock = {.l_type = F_WRLCK};
  ASSERT_EQ(fcntl(file.get(), F_SETLK, &lock), 0);
  Enclose(application, file);
  EXPECT_TRUE(RunUntil([&] { return gateway.closed.has_value(); }));
  ASSERT_EQ(fcntl(file.get(), F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_type, F_WRLCK);
}

TEST_F(ConnectionsTest, LocalUserCannotChooseItsApplicationByDefault) {
  Config config = ConfigOf(Side::kA);
  config.applications = {{.name = "echo"}, {.name = "other"}};
  EXPECT_EQ(Credentials::Of(config).value()->IdentityOf(geteuid() + 1), std::nullopt);
}

TEST_F(ConnectionsTest, ApplicationIsKnownByItsOwnKeyAndNoOther) {
  Config config = ConfigOf(Side::kA);
  config.applications = {{"echo", Key{{1}}}, {"other", Key{{2}}}, {"keyless"}};
  End gateway(config, loop_, log_);
  EXPECT_FALSE(Attach(config, "echo", Key{{2}}).valid());
  EXPECT_FALSE(Attach(config, "keyless", Key{}).valid());
  EXPECT_FALSE(Attach(config, "unknown", Key{{1}}).valid());
  const FileDescriptor application = Attach(config, "echo", Key{{1}});
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  EXPECT_EQ(gateway.identity, "echo");
}

TEST_F(ConnectionsTest, ForgedBytesEndTheConnectionUnread) {
  Config config = ConfigOf(Side::kA);
  config.applications = {{"echo", Key{}}};
  End gateway(config, loop_, log_);
  const FileDescriptor application = Attach(config, "echo", Key{});
  Bytes record = {23, 3, 3, 0, 32};
  record.resize(record.size() + 32);
  ASSERT_GT(write(application.get(), record.data(), record.size()), 0);
  ASSERT_TRUE(RunUntil([&] { return gateway.closed.has_value(); }));
  EXPECT_TRUE(gateway.received.empty());
}

TEST_F(ConnectionsTest, ApplicationThatNeverReadsIsClosed) {
  Config config = ConfigOf(Side::kA);
  config.applications = {{"echo", Key{}}};
  End gateway(config, loop_, log_);
  const FileDescriptor application = Attach(config, "echo", Key{});
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.has_value(); }));
  const Bytes megabyte(kMiB);
  ASSERT_TRUE(RunUntil([&] {
    gateway.connections.Send(*gateway.opened, megabyte);
    gateway.Flush(Party::kApplication);
    return gateway.closed.has_value();
  }));
  EXPECT_TRUE(log_.Has("connection_overflowed"));
}

}  // namespace
}  // namespace hitless::host
