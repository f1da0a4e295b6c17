#include "host/streams/acceptor.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstring>

#include "host/streams/link_carrier.h"
#include "host/system/clock.h"
#include "host/system/errors.h"

namespace hitless::host {
namespace {

constexpr ptrdiff_t kMaxHandshakesPerParty = 64;
constexpr Duration kHandshakeTimeout = 3s;
// TCP would repeat a lost SYN only after a second. The node dials again sooner.
constexpr Duration kConnectTimeout = 250ms;

std::string LinkIdentity(const Config& config, const Machine& dialler) {
  return fmt::format("hitless link, pair {}, node {}", config.pair, dialler.name);
}

// To the mate, and from it. While the key is being changed, the dialler's identity also says which one it uses.
auto LinkContexts(const Config& config) {
  const auto naming = [](const std::string& identity, const Key& key) {
    return fmt::format("{}, key {:08x}", identity, Crc32c(key.Derive("name").bytes));
  };
  const std::string own = LinkIdentity(config, config.self()), mate = LinkIdentity(config, config.mate());
  TlsContext::Identities accepted = {{mate, {config.key.Derive(mate)}}};
  for (const Key& key : config.accepted_keys()) accepted[naming(mate, key)] = {key.Derive(mate)};
  return std::pair(TlsContext::ForClient(config.spare_key ? naming(own, config.key) : own, config.key.Derive(own)),
                   TlsContext::ForServer(std::move(accepted)).value());
}

void Tune(int socket, Party party) {
  SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // The host's default may be BBR, which every ten seconds or so sends next to nothing for 200 ms, to measure the round
  // trip. Reno is always there, and needs no privilege.
  for (const std::string_view control : {"cubic", "reno"}) {
    if (setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, control.data(), control.size()) == 0) break;
  }
  // The protocols above notice silence first. This only frees the connections that they have no reason to watch.
  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  // A takeover's backlog arrives on a connection that has been idle. This makes room for it, so that the kernel
  // acknowledges it without waiting for us to read. SO_RCVBUF would do that too, but keep the buffer from growing.
  for (const int low_water_mark : {1 << 20, 1}) SetOption(socket, SOL_SOCKET, SO_RCVLOWAT, low_water_mark);
  // An application is written to all the time, so no keepalive is ever sent. The connections of a machine that has
  // vanished would then keep its successor's out for a quarter of an hour.
  constexpr int kLongestUnacknowledgedMs = 5000;
  if (party != Party::kMate) return void(SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kLongestUnacknowledgedMs));
  // While the log moves to a new connection, one lost segment of the handshake stalls every association for a
  // retransmission timeout. That is 200 ms, unless the kernel (6.15 and later) can be asked for less.
  constexpr int kRtoMinUs = 45, kDelayedAckMaxUs = 46;  // TCP_RTO_MIN_US, TCP_DELACK_MAX_US
  SetOption(socket, IPPROTO_TCP, kRtoMinUs, 20'000);
  SetOption(socket, IPPROTO_TCP, kDelayedAckMaxUs, 10'000);
}

absl::StatusOr<FileDescriptor> BindUnixSocket(const std::filesystem::path& path) {
  sockaddr_un address = {.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  unlink(path.c_str());
  FileDescriptor bound(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (bind(bound.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 || chmod(path.c_str(), 0660) != 0) {
    return SystemError("bind to " + path.string());
  }
  return bound;
}

}  // namespace

void TellRefusal(Stream& application, const std::string& why) {
  Bytes frame;
  AppendRecord(frame, mailbox::frame::Refusal{mailbox::frame::Fault::kApplication, why});
  application.Send(ByteView(frame));
  application.Write(frame.size());
}

Acceptor::~Acceptor() {
  loop_.Post([this] { stopping_ = true; });
  if (thread_.joinable()) thread_.join();
}

absl::Status Acceptor::Start(const Config& config) {
  peers_side_.emplace(config.self());
  absl::Status status = SetApplications(config);
  status.Update(Listen(Party::kApplication, BindUnixSocket(config.application_socket())));
  status.Update(
      Listen(Party::kApplication, BindSocket({config.self().management, config.ports.application}, SOCK_STREAM)));
  if (!config.node.pair.single) {
    std::tie(to_mate_, from_mate_) = LinkContexts(config);
    link_dscp_ = config.link_dscp.value_or(0);
    for (const pair::Network network : pair::kNetworks) {
      own_addresses_[Index(network)] = {config.self().On(network), 0};
      mate_addresses_[Index(network)] = {config.mate().On(network), config.ports.link};
      status.Update(Listen(Party::kMate, BindSocket({config.self().On(network), config.ports.link}, SOCK_STREAM)));
    }
  }
  if (status.ok()) thread_ = std::thread([this] { Run(); });
  return status;
}

void Acceptor::Dial(ConnectionId id, pair::Network network) {
  loop_.Post([this, id, network] { Connect(id, network); });
}

void Acceptor::SetLinkKeys(const Config& config) {
  loop_.Post([this, contexts = LinkContexts(config)] { std::tie(to_mate_, from_mate_) = contexts; });
}

absl::Status Acceptor::SetApplications(const Config& config) {
  const auto credentials = Credentials::Of(config);
  if (!credentials.ok()) return credentials.status();
  const auto adopt = [this, credentials = *credentials] { on_credentials_(credentials_ = credentials); };
  thread_.joinable() ? loop_.Post(adopt) : adopt();
  return absl::OkStatus();
}

absl::Status Acceptor::Listen(Party party, absl::StatusOr<FileDescriptor> socket) {
  if (!socket.ok()) return socket.status();
  PeersSide::Prepare(socket->get());
  if (listen(socket->get(), SOMAXCONN) != 0) return SystemError("listen");
  Listener& listener = listeners_.emplace_back();
  listener.party = party;
  listener.socket = *std::move(socket);
  listener.watch.emplace(loop_, listener.socket.get(), Urgency::kLoad, [this, &listener] { Accept(listener); });
  return absl::OkStatus();
}

void Acceptor::Run() {
  pthread_setname_np(pthread_self(), "acceptor");
  while (!stopping_) {
    Instant next = kNever;
    for (auto rest = handshakes_.begin(); rest != handshakes_.end();) {
      const auto handshake = rest++;
      if (handshake->deadline > Now()) {
        next = std::min(next, handshake->deadline);
      } else {
        Fail(handshake, "it did not answer in time");
      }
    }
    loop_.Wait(next, Urgency::kLoad);
    loop_.Dispatch();
  }
}

void Acceptor::Accept(const Listener& listener) {
  SocketAddress remote;
  socklen_t size = sizeof remote;
  FileDescriptor socket(accept4(listener.socket.get(), remote.raw(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.valid()) {
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    log_.Write(Severity::kAlarm, "accept_failed", std::string(SystemError("accept a connection").message()));
    return std::this_thread::sleep_for(10ms);  // It is still waiting, and would keep this thread spinning.
  }
  if (remote.family() == AF_UNIX) return AcceptLocal(std::move(socket));
  const bool is_strangers = IsStrangers(listener.party, remote, socket.get());
  MakeRoom(listener.party, is_strangers);
  const bool is_link = listener.party == Party::kMate;
  Handshake& handshake = Begin(listener.party, remote, std::move(socket), is_link ? from_mate_ : credentials_->tls());
  handshake.is_strangers = is_strangers;
  if (!is_link) handshake.credentials = credentials_;
}

void Acceptor::AcceptLocal(FileDescriptor socket) {
  ucred caller{};
  socklen_t size = sizeof caller;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &caller, &size) != 0) return;
  if (const std::optional<std::string> identity = credentials_->IdentityOf(caller.uid)) {
    return handler_(
        {Party::kApplication, {}, std::make_shared<Stream>(std::move(socket), nullptr), *identity, caller.uid});
  }
  Stream refused(std::move(socket), nullptr);
  TellRefusal(refused, fmt::format("the local user {} is no application's `user`", caller.uid));
  log_.Write(Severity::kWarning, "application_refused",
             fmt::format("Refused the local user {}, who is no application's `user`.", caller.uid));
}

bool Acceptor::IsStrangers(Party party, const SocketAddress& remote, int socket) {
  if (party == Party::kApplication) return peers_side_->Contains(socket);
  return std::ranges::count(mate_addresses_, remote.address(), &SocketAddress::address) == 0;
}

// A flood can outrun any handshake, so it must push out only its own: strangers displace only strangers, and the oldest
// handshake goes of the address that has the most.
void Acceptor::MakeRoom(Party party, bool among_strangers) {
  std::map<IpAddress, std::vector<Handshakes::iterator>> by_source;
  const std::vector<Handshakes::iterator>* most = nullptr;
  ptrdiff_t rivals = 0;
  for (auto each = handshakes_.begin(); each != handshakes_.end(); ++each) {
    if (each->party != party || each->dialled || each->is_strangers != among_strangers) continue;
    ++rivals;
    std::vector<Handshakes::iterator>& of_source = by_source[each->remote.address()];
    of_source.push_back(each);
    if (!most || of_source.size() > most->size()) most = &of_source;
  }
  if (rivals >= kMaxHandshakesPerParty) Fail(most->front(), "too many others were waiting");
}

void Acceptor::Connect(ConnectionId id, pair::Network network) {
  const SocketAddress& mate = mate_addresses_[Index(network)];
  absl::StatusOr<FileDescriptor> socket = BindSocket(own_addresses_[Index(network)], SOCK_STREAM);
  if (socket.ok() && connect(socket->get(), mate.raw(), mate.size()) != 0 && errno != EINPROGRESS) {
    socket = SystemError("connect");
  }
  if (!socket.ok()) return FailDial(id, mate, std::string(socket.status().message()));
  Handshake& handshake = Begin(Party::kMate, mate, *std::move(socket), to_mate_);
  handshake.dialled = id;
  handshake.deadline = Now() + kConnectTimeout;
  handshake.watch->WantWritable(true);
}

Acceptor::Handshake& Acceptor::Begin(Party party, const SocketAddress& remote, FileDescriptor socket,
                                     std::shared_ptr<const TlsContext> context) {
  Tune(socket.get(), party);
  const auto handshake = handshakes_.emplace(handshakes_.end());
  handshake->party = party;
  handshake->remote = remote;
  handshake->deadline = Now() + kHandshakeTimeout;
  handshake->socket = std::move(socket);
  handshake->context = std::move(context);
  handshake->session = handshake->context->NewSession(handshake->socket.get());
  handshake->watch.emplace(loop_, handshake->socket.get(), Urgency::kLoad, [this, handshake] { Advance(handshake); });
  return *handshake;
}

void Acceptor::Advance(Handshakes::iterator handshake) {
  if (handshake->watch->wants_writable()) {  // TCP has connected, or has failed to.
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(handshake->socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) return Fail(handshake, std::strerror(error));
    handshake->watch->WantWritable(false);
    handshake->deadline = Now() + kHandshakeTimeout;
  }
  const TlsSession::Progress progress = handshake->session->Handshake();
  if (progress == TlsSession::Progress::kWaiting) return;
  if (progress == TlsSession::Progress::kFailed) return Fail(handshake, handshake->session->failure());
  const std::string identity = handshake->session->identity();
  if (!handshake->context->Knows(identity)) {
    const std::string why = fmt::format("its certificate is for \"{}\", which is no [[application]]", identity);
    handshake->watch.reset();
    Stream refused(std::move(handshake->socket), std::move(handshake->session));
    TellRefusal(refused, why);
    return Fail(handshake, why);
  }
  handshake->watch.reset();  // Before the socket, which its next owner may close at once.
  absl::StatusOr<std::unique_ptr<Carrier>> carrier = CarrierFor(*handshake);
  if (!carrier.ok()) return Fail(handshake, std::string(carrier.status().message()));
  Arrival arrival = {.party = handshake->party, .dialled = handshake->dialled, .identity = identity};
  if (handshake->credentials) arrival.proof = handshake->credentials->ProofOf(*handshake->session);
  arrival.stream = std::make_shared<Stream>(*std::move(carrier), std::move(handshake->session));
  handshakes_.erase(handshake);
  handler_(std::move(arrival));
}

absl::StatusOr<std::unique_ptr<Carrier>> Acceptor::CarrierFor(Handshake& handshake) const {
  if (handshake.party != Party::kMate) return std::make_unique<SocketCarrier>(std::move(handshake.socket));
  const bool on_link = handshake.remote.address() == mate_addresses_[Index(pair::Network::kLink)].address();
  return LinkCarrier::Open(std::move(handshake.socket), handshake.session->Export("hitless link token"), link_dscp_,
                           on_link ? transport::Sharing::kOurs : transport::Sharing::kShared);
}

void Acceptor::FailDial(ConnectionId id, const SocketAddress& mate, std::string_view why) {
  log_.Write(Severity::kWarning, "link_not_opened", fmt::format("No link to {}: {}.", mate.ToString(), why));
  handler_({.party = Party::kMate, .dialled = id});
}

void Acceptor::Fail(Handshakes::iterator handshake, std::string_view why) {
  const std::string remote = handshake->remote.ToString();
  if (handshake->dialled) {
    FailDial(*handshake->dialled, handshake->remote, why);
  } else if (handshake->party == Party::kMate) {
    log_.Write(Severity::kWarning, "link_refused",
               fmt::format("Refused a link from {}, which is not this pair's other node: {}.", remote, why));
  } else {
    log_.Write(Severity::kWarning, "application_refused",
               fmt::format("Refused an application at {}: {}.", remote, why));
  }
  handshakes_.erase(handshake);
}

}  // namespace hitless::host
