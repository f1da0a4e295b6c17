#include "host/streams/tls_session.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "host/streams/tls_context.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {
namespace {

Bytes Numbered(size_t size) {
  Bytes bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<uint8_t>(i % 251);
  return bytes;
}

// A gateway's session, with a plain client of OpenSSL's at the other end.
class TlsSessionTest : public testing::Test {
 protected:
  ~TlsSessionTest() override {
    SSL_free(client);
    SSL_CTX_free(context_);
  }

  void Connect() {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    ours_ = FileDescriptor(ends[0]);
    theirs_ = FileDescriptor(ends[1]);
    SSL_set_psk_use_session_callback(client, OfferKey);
    SSL_set_fd(client, theirs_.get());
    session_ = server_->NewSession(ours_.get());
    ASSERT_EQ(SSL_connect(client), -1);
    ASSERT_EQ(session_->Handshake(), TlsSession::Progress::kWaiting);
    ASSERT_EQ(SSL_connect(client), 1);
    ASSERT_EQ(session_->Handshake(), TlsSession::Progress::kDone);
  }

  TlsSession& session() { return *session_; }

  Bytes OnTheWire(ByteView plain) {
    if (!plain.empty()) SSL_write(client, plain.data(), static_cast<int>(plain.size()));
    Bytes wire(200'000);
    wire.resize(std::max<ssize_t>(read(ours_.get(), wire.data(), wire.size()), 0));
    return wire;
  }

  Bytes Decrypt(ByteView wire, size_t in_pieces_of = SIZE_MAX) {
    ByteBuffer plain;
    for (size_t size = 0; !wire.empty(); wire = wire.subspan(size))
      session().Decrypt(wire.first(size = std::min(in_pieces_of, wire.size())), plain);
    return {plain.begin(), plain.end()};
  }

  Bytes ToClient(ByteView plain) {
    ByteBuffer wire;
    session().Encrypt(plain, wire);
    sent = wire.size();
    EXPECT_EQ(write(ours_.get(), wire.data(), wire.size()), std::ssize(wire));
    Bytes arrived, space(TlsSession::kMaxPlainInRecord);
    for (size_t size = 0; SSL_read_ex(client, space.data(), space.size(), &size) == 1;)
      Append(arrived, ByteView(space).first(size));
    return arrived;
  }

 private:
  static int OfferKey(SSL* ssl, const EVP_MD* /*digest*/, const uint8_t** identity, size_t* size, SSL_SESSION** key) {
    constexpr std::array<uint8_t, 2> kSuite = {0x13, 0x01};
    *identity = AsBytes("echo").data();
    *size = 4;
    *key = SSL_SESSION_new();
    SSL_SESSION_set1_master_key(*key, Key{}.bytes.data(), sizeof Key::bytes);
    SSL_SESSION_set_cipher(*key, SSL_CIPHER_find(ssl, kSuite.data()));
    return SSL_SESSION_set_protocol_version(*key, TLS1_3_VERSION);
  }

  std::shared_ptr<const TlsContext> server_ = TlsContext::ForServer({{"echo", {Key{}}}}).value();
  SSL_CTX* context_ = SSL_CTX_new(TLS_client_method());
  FileDescriptor ours_, theirs_;
  std::unique_ptr<TlsSession> session_;

 protected:
  SSL* client = SSL_new(context_);
  size_t sent = 0;  // on the wire, by the last ToClient
};

TEST_F(TlsSessionTest, BytesPassBothWaysHoweverTheRecordsAreCut) {
  Connect();
  for (const size_t size : {1, 15, 16, 17, 250, 16'383, 16'384, 16'385, 50'000}) {
    const Bytes plain = Numbered(size);
    for (const size_t piece : {1, 3, 5, 6, 1400, 16'406, 100'000}) EXPECT_EQ(Decrypt(OnTheWire(plain), piece), plain);
    EXPECT_EQ(ToClient(plain), plain);
  }
  EXPECT_FALSE(session().ended());
}

TEST_F(TlsSessionTest, KeyIsRenewedBeforeItIsWornOut) {
  Connect();
  session().records_per_key = 3;
  for (int record = 0; record < 10; ++record) {
    EXPECT_EQ(ToClient(Numbered(100)), Numbered(100));
    EXPECT_EQ(sent, record > 0 && record % 3 == 0 ? 27 + 122 : 122);
  }
}

TEST_F(TlsSessionTest, AlertEndsItAfterWhatCameBefore) {
  Connect();
  SSL_write(client, "bye", 3);
  SSL_shutdown(client);
  EXPECT_EQ(Decrypt(OnTheWire({})), Bytes({'b', 'y', 'e'}));
  EXPECT_TRUE(session().ended());
}

}  // namespace
}  // namespace hitless::host
