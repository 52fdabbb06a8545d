import { Server, type Connection, type WSMessage } from 'partyserver';

export class Party extends Server {
  override onStart(): void {
    this.ctx.storage.sql.exec('CREATE TABLE IF NOT EXISTS messages (text TEXT)');
  }

  override onConnect(connection: Connection): void {
    connection.setState({ greeting: `${connection.id} in ${this.name}` });
    connection.send(JSON.stringify(connection.state));
  }

  override onMessage(connection: Connection, message: WSMessage): void {
    const rows = this.sql<{
      text: string;
    }>`INSERT INTO messages VALUES (${message as string}) RETURNING text`;
    this.broadcast(`${connection.id}: ${rows[0]?.text ?? ''}`, [connection.id]);
  }

  override onClose(connection: Connection): void {
    this.broadcast(`${connection.id} left`, [connection.id]);
  }

  override onRequest(): Response {
    return Response.json(this.sql`SELECT text FROM messages`);
  }
}

export class HibernatingParty extends Party {
  static override options = { hibernate: true };
}
