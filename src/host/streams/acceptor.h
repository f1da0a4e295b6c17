#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "base/event_log.h"
#include "base/names.h"
#include "host/admin/peers_side.h"
#include "host/loop/event_loop.h"
#include "host/streams/credentials.h"
#include "host/streams/stream.h"
#include "host/system/socket.h"

namespace hitless::host {

enum class Party { kMate, kApplication };

// Gives the application a Refused event, on a new connection that is about to be closed.
void TellRefusal(Stream& application, const std::string& why);

// Accepts, dials and authenticates connections on a thread of its own, so that no stranger, however many handshakes it
// begins, takes any time from the state machine.
class Acceptor {
 public:
  struct Arrival {
    Party party;
    std::optional<ConnectionId> dialled;
    std::shared_ptr<Stream> stream;  // null if the dial failed
    std::string identity;            // empty for a local user who may be any application
    Credentials::Proof proof;        // of an application
  };
  // Both are called on the acceptor's thread.
  using Handler = std::function<void(Arrival)>;
  using CredentialsHandler = std::function<void(std::shared_ptr<const Credentials>)>;

  Acceptor(EventLog& log, Handler handler, CredentialsHandler on_credentials)
      : log_(log), handler_(std::move(handler)), on_credentials_(std::move(on_credentials)) {}
  ~Acceptor();

  // Listens, and starts the thread. The run_dir must be ours.
  absl::Status Start(const Config& config);

  // These three are for any thread.
  void Dial(ConnectionId id, pair::Network network);
  absl::Status SetApplications(const Config& config);
  void SetLinkKeys(const Config& config);

 private:
  struct Listener {
    Party party;
    FileDescriptor socket;
    std::optional<Watch> watch;
  };
  struct Handshake {
    Party party;
    std::optional<ConnectionId> dialled;
    SocketAddress remote;
    bool is_strangers = false;  // It comes from where no mate or application should be.
    Instant deadline;
    FileDescriptor socket;
    std::shared_ptr<const TlsContext> context;
    std::shared_ptr<const Credentials> credentials;  // for an application
    std::unique_ptr<TlsSession> session;
    std::optional<Watch> watch;
  };
  using Handshakes = std::list<Handshake>;

  absl::Status Listen(Party party, absl::StatusOr<FileDescriptor> socket);
  void Run();
  void Accept(const Listener& listener);
  void AcceptLocal(FileDescriptor socket);
  bool IsStrangers(Party party, const SocketAddress& remote, int socket);
  void MakeRoom(Party party, bool among_strangers);
  void Connect(ConnectionId id, pair::Network network);
  Handshake& Begin(Party party, const SocketAddress& remote, FileDescriptor socket,
                   std::shared_ptr<const TlsContext> context);
  void Advance(Handshakes::iterator handshake);
  absl::StatusOr<std::unique_ptr<Carrier>> CarrierFor(Handshake& handshake) const;
  void FailDial(ConnectionId id, const SocketAddress& mate, std::string_view why);
  void Fail(Handshakes::iterator handshake, std::string_view why);

  EventLog& log_;
  Handler handler_;
  CredentialsHandler on_credentials_;
  std::optional<PeersSide> peers_side_;
  std::array<SocketAddress, 2> own_addresses_;  // these two by Network
  std::array<SocketAddress, 2> mate_addresses_;
  uint8_t link_dscp_ = 0;
  std::shared_ptr<const TlsContext> to_mate_;
  std::shared_ptr<const TlsContext> from_mate_;
  std::shared_ptr<const Credentials> credentials_;
  EventLoop loop_;
  std::list<Listener> listeners_;
  Handshakes handshakes_;  // oldest first
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace hitless::host
