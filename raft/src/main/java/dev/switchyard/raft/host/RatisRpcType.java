package dev.switchyard.raft.host;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs our transport into Ratis, which loads this class by name. Ratis then opens no port of its own. */
public final class RatisRpcType implements RpcType {
    private static final String ENGINE = "switchyard.engine";

    static Parameters parametersFor(Engine engine) {
        Parameters parameters = new Parameters();
        parameters.put(ENGINE, engine, Engine.class);
        return parameters;
    }

    @Override
    public String name() {
        return RatisRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        Engine engine = parameters.getNonNull(ENGINE, Engine.class);
        return new ServerFactory() {
            @Override
            public RpcType getRpcType() {
                return RatisRpcType.this;
            }

            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return new Elections(RatisRpcType.this, engine.replica());
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
                return new Appender(engine, division, leader, follower);
            }
        };
    }
}
