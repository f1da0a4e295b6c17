// An echo server on a one-to-many channel, which branches each association off to a thread of its own.
import com.sun.nio.sctp.*;
import java.nio.ByteBuffer;

class Echo {
  static void serve(SctpChannel ours) {
    ByteBuffer bytes = ByteBuffer.allocateDirect(1 << 18);
    try (ours) {
      for (MessageInfo info; (info = ours.receive(bytes.clear(), null, null)).bytes() >= 0; )
        ours.send(bytes.flip(), MessageInfo.createOutgoing(null, info.streamNumber()));
    } catch (Exception error) {
      System.err.println(error);
    }
  }

  public static void main(String[] words) throws Exception {
    var door = SctpMultiChannel.open().bind(new java.net.InetSocketAddress(5000));
    var handler = new AbstractNotificationHandler<Void>() {
      public HandlerResult handleNotification(AssociationChangeNotification change, Void none) {
        if (change.event() != AssociationChangeNotification.AssocChangeEvent.COMM_UP) return HandlerResult.CONTINUE;
        try {
          SctpChannel ours = door.branch(change.association());
          new Thread(() -> serve(ours)).start();
        } catch (Exception error) {
          System.err.println(error);
        }
        return HandlerResult.CONTINUE;
      }
    };
    ByteBuffer bytes = ByteBuffer.allocateDirect(1 << 18);
    while (true) {
      MessageInfo info = door.receive(bytes.clear(), null, handler);
      if (info != null) door.send(bytes.flip(), MessageInfo.createOutgoing(info.association(), null, info.streamNumber()));
    }
  }
}
