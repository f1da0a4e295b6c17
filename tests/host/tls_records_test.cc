#include "host/streams/tls_records.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "host/streams/tls_context.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {
namespace {

Bytes Numbered(size_t size) {
  Bytes bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<uint8_t>(i % 251);
  if (size > 0) bytes.back() = 0;  // which must not pass for padding
  return bytes;
}

// A gateway's session, with OpenSSL's own records at the other end.
class RecordsAgainstOpenSsl : public testing::Test {
 protected:
  ~RecordsAgainstOpenSsl() override {
    SSL_free(client);
    SSL_CTX_free(context_);
  }

  void Connect(uint8_t max_fragment_length = TLSEXT_max_fragment_length_DISABLED) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    ours_ = FileDescriptor(ends[0]);
    theirs_ = FileDescriptor(ends[1]);
    SSL_set_psk_use_session_callback(client, OfferKey);
    SSL_set_tlsext_max_fragment_length(client, max_fragment_length);
    SSL_set_fd(client, theirs_.get());
    session_ = server_->NewSession(ours_.get());
    ASSERT_EQ(SSL_connect(client), -1);
    ASSERT_EQ(session_->Handshake(), TlsSession::Progress::kWaiting);
    ASSERT_EQ(SSL_connect(client), 1);
    ASSERT_EQ(session_->Handshake(), TlsSession::Progress::kDone);
  }

  TlsRecords& records() { return session_->records(); }

  Bytes OnTheWire(ByteView plain) {
    if (!plain.empty()) SSL_write(client, plain.data(), static_cast<int>(plain.size()));
    Bytes wire(200'000);
    wire.resize(std::max<ssize_t>(read(ours_.get(), wire.data(), wire.size()), 0));
    return wire;
  }

  Bytes Decrypt(ByteView wire, size_t in_pieces_of = SIZE_MAX) {
    ByteBuffer plain;
    for (size_t size = 0; !wire.empty(); wire = wire.subspan(size))
      records().Decrypt(wire.first(size = std::min(in_pieces_of, wire.size())), plain);
    return {plain.begin(), plain.end()};
  }

  Bytes ToClient(ByteView plain) {
    ByteBuffer wire;
    records().Encrypt(plain, wire);
    sent = wire.size();
    EXPECT_EQ(write(ours_.get(), wire.data(), wire.size()), std::ssize(wire));
    Bytes arrived, space(TlsRecords::kMaxPlainInRecord);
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

TEST_F(RecordsAgainstOpenSsl, BytesPassBothWaysHoweverTheRecordsAreCut) {
  Connect();
  for (const size_t size : {1, 15, 16, 17, 250, 16'383, 16'384, 16'385, 50'000}) {
    const Bytes plain = Numbered(size);
    for (const size_t piece : {1, 3, 5, 6, 1400, 16'406, 100'000}) EXPECT_EQ(Decrypt(OnTheWire(plain), piece), plain);
    EXPECT_EQ(ToClient(plain), plain);
  }
  for (int count = 0; count < 600; ++count) {  // The record's number carries into a second byte.
    ASSERT_EQ(Decrypt(OnTheWire(Numbered(9))), Numbered(9));
    ASSERT_EQ(ToClient(Numbered(9)), Numbered(9));
  }
  EXPECT_FALSE(records().ended());
}

TEST_F(RecordsAgainstOpenSsl, PaddingIsDropped) {
  SSL_set_block_padding(client, 512);
  Connect();
  const Bytes wire = OnTheWire(Numbered(10));
  EXPECT_GT(wire.size(), 512);
  EXPECT_EQ(Decrypt(wire), Numbered(10));
}

TEST_F(RecordsAgainstOpenSsl, KeyUpdateIsFollowedAndAnsweredOnlyIfItAsks) {
  Connect();
  const Bytes plain = Numbered(100);
  for (const int kind : {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(client, kind), 1);
    EXPECT_EQ(Decrypt(OnTheWire(plain)), plain);
    EXPECT_EQ(ToClient(plain), plain);
    EXPECT_EQ(sent, kind == SSL_KEY_UPDATE_REQUESTED ? 27 + 122 : 122);
  }
}

TEST_F(RecordsAgainstOpenSsl, ClientGetsRecordsAsSmallAsItHasAskedFor) {
  Connect(TLSEXT_max_fragment_length_512);
  EXPECT_EQ(ToClient(Numbered(1024)), Numbered(1024));
  EXPECT_EQ(sent, 2 * (512 + 22));
}

TEST_F(RecordsAgainstOpenSsl, AlertEndsThemAfterWhatCameBefore) {
  Connect();
  SSL_write(client, "bye", 3);
  SSL_shutdown(client);
  EXPECT_EQ(Decrypt(OnTheWire({})), Bytes({'b', 'y', 'e'}));
  EXPECT_TRUE(records().ended());
}

constexpr TlsRecords::Secret kOneWay{1}, kOtherWay{2};

TEST(TlsRecordsTest, KeyIsRenewedBeforeItIsWornOut) {
  TlsRecords sender(kOneWay, kOtherWay, {.plain_in_record = 10, .records_per_key = 3});
  TlsRecords receiver(kOtherWay, kOneWay, {});
  ByteBuffer wire, plain;
  sender.Encrypt(Numbered(100), wire);
  EXPECT_EQ(wire.size(), 10 * 32 + 3 * 27);
  receiver.Decrypt(wire, plain);
  EXPECT_TRUE(std::ranges::equal(plain, Numbered(100)));
}

TEST(TlsRecordsTest, NoRecordWithAChangedBitIsGivenNorAnyBehindIt) {
  ByteBuffer sound;
  TlsRecords(kOneWay, kOtherWay, {.plain_in_record = 20}).Encrypt(Numbered(20'000), sound);
  constexpr size_t kRecord = 20 + 22;
  for (size_t bit = 8 * kRecord; bit < 16 * kRecord; ++bit) {
    ByteBuffer wire = sound, plain;
    wire.data()[bit / 8] ^= 1 << bit % 8;
    TlsRecords receiver(kOtherWay, kOneWay, {});
    receiver.Decrypt(wire, plain);
    EXPECT_TRUE(receiver.ended()) << bit;
    EXPECT_EQ(plain.size(), 20) << bit;
  }
}

TEST(TlsRecordsTest, RecordThatIsRepeatedReflectedOrTooShortEndsThem) {
  ByteBuffer record, plain;
  TlsRecords sender(kOneWay, kOtherWay, {}), receiver(kOtherWay, kOneWay, {});
  sender.Encrypt(Numbered(20), record);
  for (TlsRecords* const end : {&receiver, &receiver, &sender}) end->Decrypt(record, plain);
  EXPECT_TRUE(receiver.ended() && sender.ended());
  for (uint8_t size = 0; size <= 17; ++size) {
    Bytes stub = {23, 3, 3, 0, size};
    stub.resize(stub.size() + size);
    TlsRecords fresh(kOtherWay, kOneWay, {});
    fresh.Decrypt(stub, plain);
    EXPECT_TRUE(fresh.ended());
  }
  EXPECT_EQ(plain.size(), 20);
}

}  // namespace
}  // namespace hitless::host
